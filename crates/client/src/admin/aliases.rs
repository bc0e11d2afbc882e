//! The IDs of a name: the canonical one, and those that the release 0.1.0 could have stored for it.

use std::collections::{BTreeMap, BTreeSet};

use blindrelay_proto::{StreamId, SubscriberId, VerifyingKey};

use super::roster::Aliased;
use crate::names::{list_legacy_spellings, normalize_channel_name, normalize_subscriber_name};

/// The spellings that the application has used, by their canonical form.
#[derive(Default)]
pub(super) struct Aliases {
    channels: BTreeMap<StreamId, BTreeSet<StreamId>>,
    subscribers: BTreeMap<String, BTreeSet<String>>,
}

impl Aliases {
    /// Returns the canonical ID of the channel `name`, and remembers the ID of this spelling.
    pub fn add_channel_name(&mut self, organization: &VerifyingKey, name: &str) -> StreamId {
        let canonical = StreamId::for_channel(organization, &normalize_channel_name(name));
        let exact = StreamId::for_channel(organization, name);
        if exact != canonical {
            self.channels.entry(canonical).or_default().insert(exact);
        }
        canonical
    }

    pub fn add_subscriber_spelling(&mut self, name: &str) {
        self.subscribers.entry(normalize_subscriber_name(name)).or_default().extend(list_legacy_spellings(name));
    }

    pub fn resolve_channel(&self, canonical: StreamId) -> Aliased<StreamId> {
        Aliased { canonical, aliases: self.channels.get(&canonical).into_iter().flatten().copied().collect() }
    }

    pub fn resolve_subscriber(&self, name_key: &[u8; 32], name: &str) -> Aliased<SubscriberId> {
        let canonical_name = normalize_subscriber_name(name);
        let mut spellings = BTreeSet::from_iter(list_legacy_spellings(name));
        spellings.extend(self.subscribers.get(&canonical_name).into_iter().flatten().cloned());
        Aliased {
            canonical: SubscriberId::for_name(name_key, &canonical_name),
            aliases: spellings.iter().map(|spelling| SubscriberId::for_name(name_key, spelling)).collect(),
        }
    }
}
