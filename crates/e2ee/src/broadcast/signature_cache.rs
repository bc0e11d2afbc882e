//! Lets the viewers of one process verify each signature once.

use std::collections::VecDeque;
use std::sync::{Arc, RwLock};

use blindrelay_proto::{Signature, StreamId, VerifyingKey};
use rustc_hash::FxHashMap;
use zeroize::Zeroizing;

const MAX_ENTRY_COUNT: usize = 8192;
const MAX_TOTAL_LENGTH: usize = 8 << 20;

/// The kind of signed bytes, their stream, and the key that signed them.
type Subject = (&'static str, StreamId, VerifyingKey);
/// The length tells a whole bundle from the same bundle without video.
type LookupKey = (Signature, usize);

#[derive(Default)]
struct Entries {
    by_signature: FxHashMap<LookupKey, (Subject, Zeroizing<Vec<u8>>)>,
    insertion_order: VecDeque<LookupKey>,
    total_length: usize,
}

/// A bounded set of facts of the form "these exact bytes verified under this key". Clones share the set.
///
/// The bytes of a commitment contain a generation secret, which stays in memory until its entry is displaced.
#[derive(Clone, Default)]
pub struct SignatureCache(Arc<RwLock<Entries>>);

impl SignatureCache {
    /// Returns an empty cache of at most 8,192 entries and 8 MiB.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the result of `verify`, which is skipped if `cache` knows that it succeeds for `subject` and `bytes`.
    pub(crate) fn verify(
        cache: Option<&Self>,
        subject: Subject,
        signature: Signature,
        bytes: &[u8],
        verify: impl FnOnce() -> bool,
    ) -> bool {
        let Some(Self(lock)) = cache else { return verify() };
        let lookup_key = (signature, bytes.len());
        let is_cached = lock.read().is_ok_and(|entries| {
            entries.by_signature.get(&lookup_key).is_some_and(|entry| entry.0 == subject && **entry.1 == *bytes)
        });
        if is_cached {
            return true;
        }
        let is_valid = verify();
        if is_valid && let Ok(mut entries) = lock.write() {
            entries.insert(lookup_key, subject, bytes);
        }
        is_valid
    }
}

impl Entries {
    fn insert(&mut self, lookup_key: LookupKey, subject: Subject, bytes: &[u8]) {
        if self.by_signature.insert(lookup_key, (subject, Zeroizing::new(bytes.to_vec()))).is_none() {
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
