//! Keys and tickets for tests and benchmarks.

use blindrelay_e2ee::{BroadcastReceiver, BroadcastSender};
use blindrelay_proto::{
    Delegated, Entropy, Identity, Instant, Now, Role, Serial, Signer, StreamId, SubscriberId, Ticket, Trust, UnixTime,
};

pub const CHANNEL: StreamId = StreamId([7; 16]);
pub const DISTANT_EXPIRY: UnixTime = UnixTime(u64::MAX);

/// Returns both clocks at `time_ms`.
pub fn get_now(time_ms: u64) -> Now {
    Now { instant: Instant::from_micros(time_ms * 1000), wall: UnixTime(time_ms / 1000) }
}

pub fn get_subscriber_id(subscriber: u64) -> SubscriberId {
    SubscriberId(u128::from(subscriber).to_le_bytes())
}

pub struct Organization {
    #[allow(dead_code, reason = "the benchmark that shares this file signs no manifest")]
    pub identity: Identity,
    pub administrator: Signer,
    pub publisher: Signer,
    pub trust: Trust,
}

impl Organization {
    pub fn new(entropy: &mut Entropy) -> Self {
        let identity = Identity::generate(entropy);
        let administrator = Signer::issue(&identity, Identity::generate(entropy), Role::Administrator, DISTANT_EXPIRY);
        let publisher = Signer::issue(&identity, Identity::generate(entropy), Role::Publisher(CHANNEL), DISTANT_EXPIRY);
        Self { trust: Trust::new(identity.public().signing), identity, administrator, publisher }
    }

    pub fn create_sender(&self, now: Now, incarnation: u64, entropy: &mut Entropy) -> BroadcastSender {
        BroadcastSender::new(now, CHANNEL, incarnation, Identity::generate(entropy), entropy.fork())
    }

    /// Returns a ticket of serial 1 for `subscriber`, changed by `modify` before it is signed, and its secret.
    pub fn issue_ticket(
        &self,
        subscriber: u64,
        entropy: &mut Entropy,
        modify: impl FnOnce(&mut Ticket),
    ) -> (Delegated<Ticket>, Identity) {
        let identity = Identity::generate(entropy);
        let mut ticket = Ticket {
            channel: CHANNEL,
            subscriber: get_subscriber_id(subscriber),
            serial: Serial(1),
            expiry: DISTANT_EXPIRY,
            identity: *identity.public(),
        };
        modify(&mut ticket);
        (self.administrator.sign(ticket), identity)
    }

    pub fn create_receiver(&self, now: Now, subscriber: u64, entropy: &mut Entropy) -> BroadcastReceiver {
        let (ticket, identity) = self.issue_ticket(subscriber, entropy, |_| {});
        BroadcastReceiver::new(now, ticket, identity, self.trust.clone(), None, entropy.fork())
    }
}
