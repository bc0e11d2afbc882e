//! What only a reporter does: it names its calls, and asks relays to bridge them.

use blindrelay_e2ee::CallId;
use blindrelay_proto::Route;
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Message, Presence};

use super::paths::{Path, PathSet};
use super::{CallEvent, CallState};
use crate::relay_connection::RelayConnection;

#[derive(Default)]
pub struct Listener {
    /// The current call.
    pub call: Option<CallId>,
    /// The calls of the last `Incoming` event and of the last `Connected` state that the owner has polled.
    polled_calls: PolledCalls,
}

/// Follows the events that an application has read, which may lag behind the reporter's current call.
#[derive(Clone, Copy, Debug, Default)]
pub struct PolledCalls {
    /// The call of the last `Incoming` event.
    pub incoming: Option<CallId>,
    /// The call of the last `Connected` state.
    pub connected: Option<CallId>,
}

impl PolledCalls {
    /// Records that the application has read `event`.
    pub fn record_event(&mut self, event: &CallEvent) {
        match event {
            CallEvent::Incoming { call, .. } => self.incoming = Some(*call),
            CallEvent::State(CallState::Connected { .. }) => self.connected = self.incoming,
            _ => {}
        }
    }
}

impl Listener {
    pub fn record_polled_event(&mut self, event: &CallEvent) {
        self.polled_calls.record_event(event);
    }

    /// Returns whether the owner knows that the current call is connected. A frame was otherwise meant for another.
    pub fn can_send(&self) -> bool {
        self.call == self.polled_calls.connected
    }

    /// Discards the paths to the previous source.
    pub fn start_call(&mut self, call: CallId, paths: &mut PathSet) {
        self.call = Some(call);
        for path in paths.iter_mut() {
            path.presence = Presence::Absent;
            path.is_bridged = false;
        }
    }
}

/// Asks the relay of `path` to exchange media with the source that has proposed `route`.
pub fn request_bridge(path: &mut Path, mut route: Route, connection: &mut RelayConnection) {
    path.is_bridged &= path.route == route;
    path.route = route.clone();
    path.presence = Presence::Direct;
    route.0.pop();
    connection.endpoint.send(path.link, &Message::Bridge(route));
}
