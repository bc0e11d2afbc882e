//! The datagrams with which a call party measures a standby path.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// What the parties exchange through a bridge, outside their end-to-end session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallProbe {
    /// One datagram of a train.
    Train {
        /// Differs from that of the sender's previous train.
        train_id: u8,
        /// The datagrams of the whole train.
        datagram_count: u8,
        /// Is ignored.
        padding: Bytes,
    },
    /// A train has arrived fast enough.
    Passed {
        /// That of the train.
        train_id: u8,
    },
}
