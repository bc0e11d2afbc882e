//! The interface between a client's state machine and its driver.

use std::time::Duration;

use blindrelay_e2ee::OutputCheck;
use blindrelay_proto::{Node, Now, Trust};

use crate::call::RelayBudget;
use crate::suspension::RestoreCheck;
use crate::tunnel::CarrierEvent;

/// A function that runs on the node's thread.
pub type Command<N> = Box<dyn FnOnce(&mut N, Now) + Send>;
/// Computation that runs on another thread, and yields the command that applies its result.
pub type Job<N> = Box<dyn FnOnce() -> Command<N> + Send>;

/// A state machine that a driver can run.
pub trait Driven: Node {
    /// What the node reports to the application.
    type Event;
    /// Converts a report about the TCP fallback, if the application is to get those.
    const CARRIER_EVENT: Option<fn(CarrierEvent) -> Self::Event> = None;
    /// Lets a node that confirms frames refuse them while the event queue is full. The queue then evicts none.
    const SET_OUTPUT_CHECK: Option<fn(&mut Self, OutputCheck)> = None;
    /// Lets a node that receives frames tell a pause of the process from a restore.
    const SET_RESTORE_CHECK: Option<fn(&mut Self, RestoreCheck)> = None;

    /// Returns the next event.
    fn take_event(&mut self) -> Option<Self::Event>;

    /// Returns work that is too slow for the node's thread.
    fn take_job(&mut self) -> Option<Job<Self>> {
        None
    }

    /// Returns how long the node needs to send the media that it has accepted.
    fn get_send_backlog(&self, _now: Now) -> Duration {
        Duration::ZERO
    }

    /// Returns the part of that backlog by which a live frame waits.
    fn get_live_backlog(&self, now: Now) -> Duration {
        self.get_send_backlog(now)
    }

    /// Returns the links whose peers send unprompted, so that the TCP fallback can tell whether they also answer.
    fn list_link_statuses(&self) -> Vec<blindrelay_transport::LinkStatus> {
        Vec::new()
    }

    /// Returns the node's manifests, if the driver is to publish them and to search for newer ones.
    fn get_trust(&self) -> Option<&Trust> {
        None
    }

    /// Adopts the result of such a search.
    fn adopt_trust(&mut self, _now: Now, _trust: &Trust) {}

    /// Returns whether a relay that refused the node has claimed a newer manifest since the last call, which also starts
    /// a search.
    fn take_manifest_hint(&mut self) -> bool {
        false
    }

    /// Returns the limit on the relays that such a search may ask, if the node has one.
    fn get_relay_budget(&mut self) -> Option<&mut RelayBudget> {
        None
    }

    /// Starts a graceful shutdown.
    fn start_shutdown(&mut self, now: Now);

    /// Ends a shutdown that has timed out, so that the node reports its last events.
    fn abort_shutdown(&mut self) {}

    /// Returns whether the node has ended and has nothing more to send.
    fn has_ended(&self) -> bool;
}
