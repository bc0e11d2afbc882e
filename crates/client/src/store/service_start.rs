//! The copy of one roster entry that the membership service keeps on its disk.

use blindrelay_proto::StreamId;
use serde::{Deserialize, Serialize};

use super::{Kind, Record};

/// The first start of a channel's membership service, which dates the removals of the releases up to 0.2.0. No subscriber
/// list restores it after a data loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceStart {
    /// The service's channel.
    pub channel: StreamId,
    /// The Unix time that the roster has recorded.
    pub time: u32,
}

impl Record for ServiceStart {
    const KIND: Kind = Kind::ServiceStart;
}
