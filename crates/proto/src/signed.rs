//! Signed records. Each type has its own format version, and every version from 2 on has room for extensions.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{self, DeserializeOwned, DeserializeSeed, SeqAccess};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::encode;
use crate::id::hash_parts;
use crate::identity::{Identity, Signature, VerifyingKey};

/// The most elements of an encoded [`Signed`]: version, body, extensions and signature.
const MAX_ELEMENT_COUNT: usize = 4;

/// A record type that can be signed.
pub trait Signable: Serialize + DeserializeOwned {
    /// Separates this type's signatures from those of every other type.
    const CONTEXT: &'static str;
    /// The newest format version. Every version from 1 to this one decodes and verifies.
    const VERSION: u8 = 2;

    /// Returns the version in which to sign this record.
    fn select_version(&self) -> u8 {
        Self::VERSION
    }

    /// Serializes a record that was signed in `version`. A type overrides this if its fields have changed.
    fn serialize_version<S: Serializer>(&self, _version: u8, serializer: S) -> Result<S::Ok, S::Error> {
        self.serialize(serializer)
    }

    /// The inverse of [`serialize_version`](Self::serialize_version).
    fn deserialize_version<'de, D: Deserializer<'de>>(_version: u8, deserializer: D) -> Result<Self, D::Error> {
        Self::deserialize(deserializer)
    }
}

/// A field that a later release adds to a signed record. The signature covers it, and readers pass it on unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extension {
    /// Names the field. Readers ignore an unknown even tag, and do not accept a record with an unknown odd tag.
    pub tag: u32,
    /// The encoded field.
    #[serde(with = "serde_bytes")]
    pub value: Vec<u8>,
}

impl Extension {
    fn is_critical(&self) -> bool {
        self.tag % 2 == 1
    }
}

/// A record with its format version, its extensions and a signature over all three.
///
/// It encodes in the version in which it was signed, so that the signature stays valid.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Signed<T> {
    content: Content<T>,
    signature: Signature,
}

/// A [`Signed`] without its body, for a message whose receiver can reconstruct the body.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DetachedSignature {
    version: u8,
    extensions: Vec<Extension>,
    signature: Signature,
}

/// What a signature covers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Content<T> {
    version: u8,
    body: T,
    extensions: Vec<Extension>,
}

impl<T: Signable> Signed<T> {
    /// Signs `body` with `identity`.
    pub fn new(body: T, identity: &Identity) -> Self {
        Self::with_extensions(body, Vec::new(), identity)
    }

    /// Signs `body` and `extensions` with `identity`.
    pub fn with_extensions(body: T, extensions: Vec<Extension>, identity: &Identity) -> Self {
        let content = Content { version: body.select_version(), body, extensions };
        let signature = identity.sign(T::CONTEXT, &[&encode(&content)]);
        Self { content, signature }
    }

    /// Joins `body` and the result of [`detach_signature`](Self::detach_signature), without any check.
    pub fn from_parts(body: T, detached: DetachedSignature) -> Self {
        let DetachedSignature { version, extensions, signature } = detached;
        Self { content: Content { version, body, extensions }, signature }
    }

    /// Returns the signature of a record that has version 2 and no extension.
    pub(crate) fn get_plain_signature(&self) -> Option<Signature> {
        (self.content.version == 2 && self.content.extensions.is_empty()).then_some(self.signature)
    }

    /// The inverse of [`get_plain_signature`](Self::get_plain_signature), without any check.
    pub(crate) fn with_plain_signature(body: T, signature: Signature) -> Self {
        Self::from_parts(body, DetachedSignature { version: 2, extensions: Vec::new(), signature })
    }

    /// Returns everything but the body.
    pub fn detach_signature(&self) -> DetachedSignature {
        let Content { version, extensions, .. } = &self.content;
        DetachedSignature { version: *version, extensions: extensions.clone(), signature: self.signature }
    }

    /// Returns the body if `key` signed it and it has no critical extension. This release knows no critical one.
    pub fn verify(&self, key: &VerifyingKey) -> Option<&T> {
        let is_supported = !self.content.extensions.iter().any(Extension::is_critical);
        let is_valid = is_supported && key.verify(T::CONTEXT, &[&encode(&self.content)], &self.signature);
        is_valid.then_some(&self.content.body)
    }

    /// Returns the body without checking the signature.
    pub fn get_unverified(&self) -> &T {
        &self.content.body
    }

    /// Returns the value of the extension `tag`, without checking the signature.
    pub fn get_extension(&self, tag: u32) -> Option<&[u8]> {
        self.content.extensions.iter().find(|extension| extension.tag == tag).map(|extension| &extension.value[..])
    }

    /// Returns the format version in which the record was signed.
    pub fn get_format_version(&self) -> u8 {
        self.content.version
    }

    /// Returns the hash of everything that the signature covers.
    pub fn compute_hash(&self) -> [u8; 32] {
        hash_parts(T::CONTEXT, &[&encode(&self.content)])
    }
}

/// A body with the version in which it is encoded.
struct Versioned<T>(u8, T);

impl<T: Signable> Serialize for Versioned<&T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.1.serialize_version(self.0, serializer)
    }
}

impl<'de, T: Signable> DeserializeSeed<'de> for Versioned<PhantomData<T>> {
    type Value = T;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<T, D::Error> {
        T::deserialize_version(self.0, deserializer)
    }
}

impl<T: Signable> Serialize for Content<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let body = Versioned(self.version, &self.body);
        match self.version {
            1 => (self.version, body).serialize(serializer),
            _ => (self.version, body, &self.extensions).serialize(serializer),
        }
    }
}

// Postcard encodes a tuple as the concatenation of its elements, so the nesting here does not show in the bytes.
impl<T: Signable> Serialize for Signed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(2)?;
        tuple.serialize_element(&self.content)?;
        tuple.serialize_element(&self.signature)?;
        tuple.end()
    }
}

impl<'de, T: Signable> Deserialize<'de> for Signed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_ELEMENT_COUNT, SignedVisitor(PhantomData))
    }
}

struct SignedVisitor<T>(PhantomData<T>);

impl<'de, T: Signable> de::Visitor<'de> for SignedVisitor<T> {
    type Value = Signed<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a signed record of version 1 to {}", T::VERSION)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Signed<T>, A::Error> {
        let version: u8 = read_element(&mut elements)?;
        if !(1..=T::VERSION).contains(&version) {
            return Err(de::Error::invalid_value(de::Unexpected::Unsigned(version.into()), &self));
        }
        let body = elements.next_element_seed(Versioned(version, PhantomData))?.ok_or_else(create_truncation_error)?;
        let extensions = if version == 1 { Vec::new() } else { read_element(&mut elements)? };
        let content = Content { version, body, extensions };
        Ok(Signed { content, signature: read_element(&mut elements)? })
    }
}

fn read_element<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(elements: &mut A) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(create_truncation_error)
}

fn create_truncation_error<E: de::Error>() -> E {
    E::custom("the signed record is truncated")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::decode;
    use crate::{Entropy, Manifest};

    fn sign_with_extension(tag: u32) -> (Vec<u8>, VerifyingKey) {
        let identity = Identity::generate(&mut Entropy::from_seed(1));
        let extensions = vec![Extension { tag, value: b"successor".to_vec() }];
        (encode(&Signed::with_extensions(Manifest::default(), extensions, &identity)), identity.public().signing)
    }

    #[test]
    fn unknown_optional_extension_is_signed_and_preserved() {
        let (mut bytes, key) = sign_with_extension(2);
        let signed: Signed<Manifest> = decode(&bytes).unwrap();
        assert!(signed.verify(&key).is_some());
        assert_eq!(encode(&signed), bytes);

        let last_value_index = bytes.len() - size_of::<Signature>() - 1;
        bytes[last_value_index] ^= 1;
        assert!(decode::<Signed<Manifest>>(&bytes).unwrap().verify(&key).is_none());
    }

    #[test]
    fn unknown_critical_extension_or_version_is_not_accepted() {
        let (mut bytes, key) = sign_with_extension(3);
        assert!(decode::<Signed<Manifest>>(&bytes).unwrap().verify(&key).is_none());
        for version in [0, Manifest::VERSION + 1] {
            bytes[0] = version;
            assert!(decode::<Signed<Manifest>>(&bytes).is_err());
        }
    }
}
