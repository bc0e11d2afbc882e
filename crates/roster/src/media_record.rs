//! The stored record that keeps test data from replacing a publisher of media, however long that is silent.

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Incarnation, StreamId, VerifyingKey};

/// A max-register about the latest publisher of media, ordered by `incarnation_number` and then by `has_ended`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct MediaRecord {
    pub incarnation_number: u64,
    pub has_ended: bool,
}

impl MediaRecord {
    /// Returns the channel as whose incarnation nodes store and replicate the record of `channel`.
    pub fn get_storage_channel(channel: StreamId) -> StreamId {
        StreamId(truncate(&hash_parts("blindrelay media incarnation", &[&channel.0])))
    }

    /// Returns the stored form, which has the same order.
    pub fn to_incarnation(self) -> Incarnation {
        Incarnation { number: self.incarnation_number, signing_key: VerifyingKey([self.has_ended.into(); 32]) }
    }
}
