//! The TLS certificate, which follows its files.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use blindrelay_proto::UnixTime;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use x509_parser::certificate::Validity;
use x509_parser::x509::X509Version;
use zeroize::Zeroizing;

use crate::tls::ACME_ALPN;

/// Why a certificate cannot be used.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum CertificateError {
    /// A file cannot be read.
    #[error("cannot read {0:?}: {1}")]
    Read(PathBuf, io::Error),
    /// The certificate file has no valid certificate.
    #[error("{0:?} has no valid certificate in PEM format")]
    InvalidChain(PathBuf),
    /// The first certificate has an X.509 version below 3, which clients refuse.
    #[error("the certificate in {0:?} is not X.509 version 3: create it with an extension, such as subjectAltName")]
    UnsupportedVersion(PathBuf),
    /// The key file has no valid key.
    #[error("{0:?} has no unencrypted private key in PEM format")]
    InvalidKey(PathBuf),
    /// The key has an unsupported type, or is not that of the first certificate.
    #[error("the key in {0:?} cannot be used with the certificate: {1}")]
    Mismatch(PathBuf, rustls::Error),
    /// The certificate in use is within its validity period, and the new one is not.
    #[error("the certificate in {0:?} has expired or is not valid yet")]
    OutsideValidity(PathBuf),
}

#[derive(Clone, Debug)]
struct LoadedCertificate {
    key: Arc<CertifiedKey>,
    validity: Validity,
}

/// A certificate chain and its private key. Handshakes use the newest valid contents of the files.
#[derive(Debug)]
pub struct Certificate {
    chain_path: PathBuf,
    key_path: PathBuf,
    loaded: RwLock<Option<LoadedCertificate>>,
    /// Takes the place of the files' contents.
    unstored: RwLock<Option<LoadedCertificate>>,
    /// Is presented to an authority that validates the name.
    challenge: RwLock<Option<Arc<CertifiedKey>>>,
}

impl Certificate {
    /// Reads two PEM files, which may be the same file.
    pub fn load(chain_path: &Path, key_path: &Path) -> Result<Self, CertificateError> {
        Ok(Self::new(chain_path, key_path, Some(read_certificate(chain_path, key_path, read_pem_file)?)))
    }

    /// Like [`load`](Self::load) for one file, which need not be valid yet. Until it is, handshakes fail.
    pub fn load_optional(path: &Path) -> Self {
        Self::new(path, path, read_certificate(path, path, read_pem_file).ok())
    }

    fn new(chain_path: &Path, key_path: &Path, loaded: Option<LoadedCertificate>) -> Self {
        let (chain_path, key_path, loaded) = (chain_path.to_owned(), key_path.to_owned(), RwLock::new(loaded));
        Self { chain_path, key_path, loaded, unstored: RwLock::default(), challenge: RwLock::default() }
    }

    /// Makes reloads use the chain and key in `pem` until [`clear_unstored`](Self::clear_unstored). Returns the length of
    /// its validity.
    pub fn set_unstored(&self, pem: &[u8]) -> Result<Duration, CertificateError> {
        let new = read_certificate(&self.chain_path, &self.key_path, |_| Ok(Zeroizing::new(pem.to_vec())))?;
        let length_s = new.validity.not_after.timestamp().abs_diff(new.validity.not_before.timestamp());
        *self.unstored.write().unwrap_or_else(PoisonError::into_inner) = Some(new);
        Ok(Duration::from_secs(length_s))
    }

    /// Makes reloads use the files again.
    pub fn clear_unstored(&self) {
        *self.unstored.write().unwrap_or_else(PoisonError::into_inner) = None;
    }

    /// Sets the answer to a TLS-ALPN-01 challenge (RFC 8737).
    pub fn set_challenge(&self, challenge: Option<CertifiedKey>) {
        *self.challenge.write().unwrap_or_else(PoisonError::into_inner) = challenge.map(Arc::new);
    }

    /// Returns whether there is no certificate, or under a third of its validity is left at `wall`.
    pub fn is_renewal_due(&self, wall: UnixTime) -> bool {
        self.get_validity().is_none_or(|(start, end)| wall.0 >= end - end.saturating_sub(start) / 3)
    }

    fn get_validity(&self) -> Option<(u64, u64)> {
        let loaded = self.loaded.read().unwrap_or_else(PoisonError::into_inner);
        let Validity { not_before, not_after } = &loaded.as_ref()?.validity;
        Some([not_before, not_after].map(|time| time.timestamp().try_into().unwrap_or(0)).into())
    }

    /// Reads the files again, and returns whether the chain has changed. After an error the previous one stays in use.
    pub fn reload_files(&self) -> Result<bool, CertificateError> {
        // The guard keeps a reload of the old files from overtaking `set_unstored`.
        let unstored = self.unstored.read().unwrap_or_else(PoisonError::into_inner);
        let new =
            unstored.clone().map_or_else(|| read_certificate(&self.chain_path, &self.key_path, read_pem_file), Ok)?;
        let mut loaded = self.loaded.write().unwrap_or_else(PoisonError::into_inner);
        if loaded.as_ref().is_some_and(|loaded| loaded.validity.is_valid()) && !new.validity.is_valid() {
            return Err(CertificateError::OutsideValidity(self.chain_path.clone()));
        }
        let has_changed = loaded.as_ref().is_none_or(|loaded| loaded.key.cert != new.key.cert);
        *loaded = Some(new);
        Ok(has_changed)
    }

    /// Returns the end of the first certificate's validity, or 0 without one.
    pub fn get_expiry(&self) -> UnixTime {
        UnixTime(self.get_validity().map_or(0, |(_, end)| end))
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        if hello.alpn().is_some_and(|mut protocols| protocols.any(|protocol| protocol == ACME_ALPN)) {
            return self.challenge.read().unwrap_or_else(PoisonError::into_inner).clone();
        }
        Some(self.loaded.read().unwrap_or_else(PoisonError::into_inner).as_ref()?.key.clone())
    }
}

fn read_certificate(
    chain_path: &Path,
    key_path: &Path,
    read_file: impl Fn(&Path) -> Result<Zeroizing<Vec<u8>>, CertificateError>,
) -> Result<LoadedCertificate, CertificateError> {
    let invalid_chain = || CertificateError::InvalidChain(chain_path.to_owned());
    let chain = CertificateDer::pem_slice_iter(&read_file(chain_path)?).collect::<Result<Vec<_>, _>>();
    let chain = chain.map_err(|_| invalid_chain())?;
    let (_, leaf) =
        x509_parser::parse_x509_certificate(chain.first().ok_or_else(invalid_chain)?).map_err(|_| invalid_chain())?;
    if leaf.version() != X509Version::V3 {
        return Err(CertificateError::UnsupportedVersion(chain_path.to_owned()));
    }
    let validity = leaf.validity().clone();
    let key = PrivateKeyDer::from_pem_slice(&read_file(key_path)?)
        .map_err(|_| CertificateError::InvalidKey(key_path.to_owned()))?;
    let key = CertifiedKey::from_der(chain, key, &default_provider())
        .map_err(|cause| CertificateError::Mismatch(key_path.to_owned(), cause))?;
    Ok(LoadedCertificate { key: Arc::new(key), validity })
}

/// Returns the file without a UTF-8 byte-order mark, which would hide its first section from the PEM parser.
fn read_pem_file(path: &Path) -> Result<Zeroizing<Vec<u8>>, CertificateError> {
    let bytes = Zeroizing::new(std::fs::read(path).map_err(|cause| CertificateError::Read(path.to_owned(), cause))?);
    Ok(Zeroizing::new(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec()))
}
