//! A signed ticket without the two fields that the publisher already knows when it reads a hello.

use blindrelay_proto::signed::DetachedSignature;
use blindrelay_proto::{
    ExchangeKey, PublicIdentity, Serial, Signed, StreamId, SubscriberId, Ticket, UnixTime, VerifyingKey,
};
use serde::{Deserialize, Serialize};

/// A `Signed<Ticket>` without its channel and exchange key.
#[derive(Serialize, Deserialize)]
pub struct CompactTicket {
    subscriber: SubscriberId,
    serial: Serial,
    expiry: UnixTime,
    signing_key: VerifyingKey,
    signature: DetachedSignature,
}

impl CompactTicket {
    pub fn new(signed: &Signed<Ticket>) -> Self {
        let Ticket { subscriber, serial, expiry, identity, .. } = *signed.get_unverified();
        Self { subscriber, serial, expiry, signing_key: identity.signing, signature: signed.detach_signature() }
    }

    /// Returns the whole ticket. Its signature verifies only if it was issued for `channel` and `exchange_key`.
    pub fn expand(self, channel: StreamId, exchange_key: ExchangeKey) -> Signed<Ticket> {
        let Self { subscriber, serial, expiry, signing_key, signature } = self;
        let identity = PublicIdentity { signing: signing_key, exchange: exchange_key };
        Signed::from_parts(Ticket { channel, subscriber, serial, expiry, identity }, signature)
    }
}
