//! Noise handshakes: `snow` with the primitives of `blindrelay-crypto` and the caller's [`Entropy`].

use std::sync::Mutex;

use blindrelay_crypto::{AesGcmSivKey, NONCE_LENGTH, Nonce, TAG_LENGTH};
use snow::params::{CipherChoice, DHChoice, HashChoice, NoiseParams};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};
use zeroize::Zeroizing;

use crate::entropy::Entropy;
pub use crate::exchange::{ExchangeSecret, HandshakeError};
use crate::hash::truncate;
use crate::identity::{ExchangeKey, Identity};

/// The longest fixed part of a handshake message: an ephemeral key, an encrypted static key and the payload's tag.
const MAX_MESSAGE_OVERHEAD: usize = 32 + 32 + 2 * TAG_LENGTH;

/// The handshake pattern, with the keys that one side knows in advance.
pub enum Pattern<'a> {
    /// `NK`, or `NKpsk0` with a `psk`: an anonymous initiator that knows the `responder`'s key.
    #[allow(missing_docs)]
    NkInitiator { responder: &'a ExchangeKey, psk: Option<&'a [u8; 32]> },
    /// The responder of `NK` or `NKpsk0`.
    #[allow(missing_docs)]
    NkResponder { identity: &'a Identity, psk: Option<&'a [u8; 32]> },
    /// `IK`: an initiator that sends its `identity` to a known `responder`.
    #[allow(missing_docs)]
    IkInitiator { identity: &'a Identity, responder: &'a ExchangeKey },
    /// The responder of `IK`.
    #[allow(missing_docs)]
    IkResponder { identity: &'a Identity },
}

/// The output of a finished handshake.
pub struct SessionSecrets {
    /// Secret for what this side sends. It equals the peer's `receiving`.
    pub sending: Zeroizing<[u8; 32]>,
    /// Secret for what this side receives.
    pub receiving: Zeroizing<[u8; 32]>,
    /// The handshake hash, for channel binding. It is not secret.
    pub transcript_hash: [u8; 32],
}

/// One side of a two-message `Noise_*_25519_AESGCMSIV_SHA256` handshake.
pub struct Handshake(Box<snow::HandshakeState>);

impl Handshake {
    /// Starts a handshake. Both sides must pass the same `prologue`.
    pub fn new(pattern: Pattern<'_>, prologue: &[u8], entropy: &mut Entropy) -> Self {
        let (name, identity, responder, psk) = match pattern {
            Pattern::NkInitiator { responder, psk } => ("NK", None, Some(responder), psk),
            Pattern::NkResponder { identity, psk } => ("NK", Some(identity), None, psk),
            Pattern::IkInitiator { identity, responder } => ("IK", Some(identity), Some(responder), None),
            Pattern::IkResponder { identity } => ("IK", Some(identity), None, None),
        };
        let modifier = if psk.is_some() { "psk0" } else { "" };
        let resolver = Resolver { identity: identity.cloned(), entropy: Mutex::new(entropy.fork()) };
        let build_state = || {
            // `snow` parses only standard cipher names. It hashes `name`, and takes the cipher from the resolver.
            let mut parameters: NoiseParams = format!("Noise_{name}{modifier}_25519_AESGCM_SHA256").parse()?;
            parameters.name = parameters.name.replace("AESGCM", "AESGCMSIV");
            let mut builder = snow::Builder::with_resolver(parameters, Box::new(resolver)).prologue(prologue)?;
            if identity.is_some() {
                // `X25519::set` ignores these bytes and takes the key from the resolver, which avoids a copy.
                builder = builder.local_private_key(&[0; 32])?;
            }
            if let Some(psk) = psk {
                builder = builder.psk(0, psk)?;
            }
            match responder {
                Some(responder) => builder.remote_public_key(&responder.0)?.build_initiator(),
                None => builder.build_responder(),
            }
        };
        Self(Box::new(build_state().expect("every Pattern holds the keys that its Noise pattern requires")))
    }

    /// Returns this side's message, with `payload` encrypted in it.
    pub fn write_message(&mut self, payload: &[u8]) -> Result<Vec<u8>, HandshakeError> {
        let mut message = vec![0; payload.len() + MAX_MESSAGE_OVERHEAD];
        let length = self.0.write_message(payload, &mut message).map_err(|_| HandshakeError)?;
        message.truncate(length);
        Ok(message)
    }

    /// Reads the peer's `message` and returns its payload. After an error, a genuine message is still accepted.
    pub fn read_message(&mut self, message: &[u8]) -> Result<Zeroizing<Vec<u8>>, HandshakeError> {
        let mut payload = Zeroizing::new(vec![0; message.len()]);
        let length = self.0.read_message(message, &mut payload).map_err(|_| HandshakeError)?;
        payload.truncate(length);
        Ok(payload)
    }

    /// Returns the peer's static key, once it is known.
    pub fn get_peer_key(&self) -> Option<ExchangeKey> {
        self.0.get_remote_static().map(|key| ExchangeKey(truncate(key)))
    }

    /// Returns the session's secrets. Call it once, after both messages.
    pub fn split(&mut self) -> SessionSecrets {
        assert!(self.0.is_handshake_finished(), "split requires both handshake messages");
        let (first, second) = self.0.dangerously_get_raw_split();
        let (sending, receiving) = if self.0.is_initiator() { (first, second) } else { (second, first) };
        SessionSecrets {
            sending: Zeroizing::new(sending),
            receiving: Zeroizing::new(receiving),
            transcript_hash: truncate(self.0.get_handshake_hash()),
        }
    }
}

/// Returns the 96-bit AES-GCM nonce that Noise assigns to `counter`.
pub fn encode_nonce(counter: u64) -> Nonce {
    let mut nonce = [0; NONCE_LENGTH];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    nonce
}

struct Resolver {
    identity: Option<Identity>,
    entropy: Mutex<Entropy>,
}

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(self.entropy.lock().ok()?.fork()))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(X25519 { identity: self.identity.clone(), ephemeral: None, public: ExchangeKey([0; 32]) }))
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::new(Sha256::default()))
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(AesGcmSiv(Zeroizing::new([0; 32]))))
    }
}

impl Random for Entropy {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        self.fill(destination);
        Ok(())
    }
}

/// The static key after `set`, an ephemeral key after `generate`.
struct X25519 {
    identity: Option<Identity>,
    ephemeral: Option<ExchangeSecret>,
    public: ExchangeKey,
}

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, _: &[u8]) {
        self.public = self.identity.as_ref().expect("a static key requires an identity").public().exchange;
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), snow::Error> {
        let mut bytes = Zeroizing::new([0; 32]);
        random.try_fill_bytes(&mut *bytes)?;
        self.public = self.ephemeral.insert(ExchangeSecret::from_bytes(&bytes)).public_key();
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public.0
    }

    /// Only `snow::Builder::generate_keypair` reads the private key, and this module never calls it.
    fn privkey(&self) -> &[u8] {
        &[]
    }

    fn dh(&self, peer: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let secret = self.ephemeral.as_ref().or(self.identity.as_ref().map(Identity::exchange_secret));
        let shared = secret.ok_or(snow::Error::Dh)?.agree(&ExchangeKey(truncate(peer))).map_err(|_| snow::Error::Dh)?;
        output[..32].copy_from_slice(&*shared);
        Ok(())
    }
}

#[derive(Default)]
struct Sha256(blindrelay_crypto::Sha256);

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        64
    }

    fn hash_len(&self) -> usize {
        32
    }

    fn reset(&mut self) {
        *self = Self::default();
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self, output: &mut [u8]) {
        output[..32].copy_from_slice(&std::mem::take(self).0.finish());
    }
}

/// A restored memory snapshot whose kernel has not reseeded draws the same ephemeral key for another payload.
struct AesGcmSiv(Zeroizing<[u8; 32]>);

impl Cipher for AesGcmSiv {
    fn name(&self) -> &'static str {
        "AESGCMSIV"
    }

    fn set(&mut self, key: &[u8; 32]) {
        *self.0 = *key;
    }

    fn encrypt(&self, counter: u64, associated_data: &[u8], plaintext: &[u8], output: &mut [u8]) -> usize {
        let (ciphertext, tag) = output[..plaintext.len() + TAG_LENGTH].split_at_mut(plaintext.len());
        ciphertext.copy_from_slice(plaintext);
        tag.copy_from_slice(&AesGcmSivKey::new(&*self.0).seal_in_place(
            encode_nonce(counter),
            associated_data,
            ciphertext,
        ));
        plaintext.len() + TAG_LENGTH
    }

    fn decrypt(
        &self,
        counter: u64,
        associated_data: &[u8],
        input: &[u8],
        output: &mut [u8],
    ) -> Result<usize, snow::Error> {
        let mut buffer = Zeroizing::new(input.to_vec());
        let plaintext = AesGcmSivKey::new(&*self.0)
            .open_in_place(encode_nonce(counter), associated_data, &mut buffer)
            .map_err(|_| snow::Error::Decrypt)?;
        output.get_mut(..plaintext.len()).ok_or(snow::Error::Decrypt)?.copy_from_slice(plaintext);
        Ok(plaintext.len())
    }
}

#[test]
fn genuine_reply_is_accepted_after_altered_and_truncated_ones() {
    let mut entropy = Entropy::from_seed(1);
    let [identity, other] = [(); 2].map(|()| Identity::generate(&mut entropy));
    let (responder, psk) = (&identity.public().exchange, Some(&[7; 32]));
    for patterns in [
        [Pattern::NkInitiator { responder, psk: None }, Pattern::NkResponder { identity: &identity, psk: None }],
        [Pattern::NkInitiator { responder, psk }, Pattern::NkResponder { identity: &identity, psk }],
        [Pattern::IkInitiator { identity: &other, responder }, Pattern::IkResponder { identity: &identity }],
    ] {
        let [mut first, mut second] = patterns.map(|pattern| Handshake::new(pattern, b"test", &mut entropy));
        second.read_message(&first.write_message(&[]).unwrap()).unwrap();
        let reply = second.write_message(b"payload").unwrap();
        for index in 0..reply.len() {
            let mut altered = reply.clone();
            altered[index] ^= 0x80;
            assert!(first.read_message(&altered).is_err() && first.read_message(&reply[..index]).is_err());
        }
        // An all-zero ephemeral key has low order.
        assert!(first.read_message(&vec![0; reply.len()]).is_err());
        assert_eq!(*first.read_message(&reply).unwrap(), b"payload");
        assert_eq!(first.split().sending, second.split().receiving);
    }
}

#[test]
fn repeated_ephemeral_key_repeats_no_keystream() {
    let identity = Identity::generate(&mut Entropy::from_seed(1));
    let responder = &identity.public().exchange;
    let [first, second] = [0, 1].map(|last_byte| {
        let mut handshake =
            Handshake::new(Pattern::NkInitiator { responder, psk: None }, b"test", &mut Entropy::from_seed(2));
        handshake.write_message(&[&[0; 16][..], &[last_byte]].concat()).unwrap()
    });
    assert_eq!(first[..32], second[..32]);
    assert_ne!(first[32..48], second[32..48]);
}
