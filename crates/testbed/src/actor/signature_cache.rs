//! Lets the viewers of one process verify each signature once.

use std::collections::VecDeque;
use std::sync::RwLock;

use blindrelay_e2ee::audit::{SignatureCache, SignatureSubject};
use blindrelay_proto::Signature;
use rustc_hash::FxHashMap;

const MAX_ENTRY_COUNT: usize = 8192;
const MAX_TOTAL_LENGTH: usize = 8 << 20;

/// The length tells a whole bundle from the same bundle without video.
type LookupKey = (Signature, usize);

#[derive(Default)]
struct Entries {
    by_signature: FxHashMap<LookupKey, (SignatureSubject, Vec<u8>)>,
    insertion_order: VecDeque<LookupKey>,
    total_length: usize,
}

/// A bounded set of facts of the form "these exact bytes verified under this key".
///
/// The bytes of a commitment contain a generation secret, which stays in memory until its entry is displaced.
#[derive(Default)]
pub struct SharedSignatureCache(RwLock<Entries>);

impl SignatureCache for SharedSignatureCache {
    fn verify(&self, subject: SignatureSubject, signature: Signature, bytes: &[u8], verify: &dyn Fn() -> bool) -> bool {
        let lookup_key = (signature, bytes.len());
        let is_cached = self.0.read().is_ok_and(|entries| {
            entries.by_signature.get(&lookup_key).is_some_and(|entry| entry.0 == subject && entry.1 == bytes)
        });
        if is_cached {
            return true;
        }
        let is_valid = verify();
        if is_valid && let Ok(mut entries) = self.0.write() {
            entries.insert(lookup_key, subject, bytes);
        }
        is_valid
    }
}

impl Entries {
    fn insert(&mut self, lookup_key: LookupKey, subject: SignatureSubject, bytes: &[u8]) {
        if self.by_signature.insert(lookup_key, (subject, bytes.to_vec())).is_none() {
            self.insertion_order.push_back(lookup_key);
            self.total_length += bytes.len();
        }
        while (self.insertion_order.len() > MAX_ENTRY_COUNT || self.total_length > MAX_TOTAL_LENGTH)
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.by_signature.remove(&oldest);
            self.total_length -= oldest.1;
        }
    }
}

#[test]
fn only_the_exact_bytes_and_subject_of_a_verified_signature_skip_the_check() {
    use blindrelay_proto::{StreamId, VerifyingKey};

    let (cache, signature) = (SharedSignatureCache::default(), Signature([[1; 32]; 2]));
    let subject = ("bundle", StreamId([2; 16]), VerifyingKey([3; 32]));
    assert!(!cache.verify(subject, signature, b"genuine", &|| false));
    assert!(cache.verify(subject, signature, b"genuine", &|| true));
    assert!(cache.verify(subject, signature, b"genuine", &|| false));
    assert!(!cache.verify(subject, signature, b"altered", &|| false));
    assert!(!cache.verify((subject.0, subject.1, VerifyingKey([4; 32])), signature, b"genuine", &|| false));
}
