//! What a publisher's sender and an external distributor have in common, as relays see them.

use blindrelay_proto::distribution::{Applicant, Clearance};
use blindrelay_proto::{Instant, Now, Route};
use bytes::Bytes;

use super::distributor::Distributor;

/// The state machine that signs a stream's bundles and key updates, and answers its hellos.
pub trait StreamOrigin {
    /// Returns the distributor whose updates and signals the stream carries.
    fn distributor(&self) -> &Distributor;

    /// Like [`distributor`](Self::distributor), for its input and output.
    fn distributor_mut(&mut self) -> &mut Distributor;

    /// Admits or refuses the viewer of the oldest finished job, and returns the reply with its route.
    /// Call it only while the uplink has room, so that the queue stays where duplicates are recognized.
    ///
    /// `check` asks the roster about a viewer. The job waits while the result is [`Clearance::Pending`].
    fn poll_reply(&mut self, now: Now, check: impl FnMut(&Applicant) -> Clearance) -> Option<(Route, Bytes)>;

    /// Records that a relay has the updates up to `generation`.
    fn handle_update_stored(&mut self, now: Now, generation: u64);

    /// Signs and returns the open bundle. It carries a heartbeat if it has no frames, or while hellos are queued.
    fn finish_bundle(&mut self, now: Now) -> Bytes;

    /// Expires sessions, and creates the key updates that are due.
    fn advance(&mut self, now: Now);

    /// Returns when `advance` must run next. Expiries need no timer: they matter only to the next update.
    fn poll_timeout(&self) -> Option<Instant>;
}
