//! What only a reporter does: it asks relays to bridge its calls.

use blindrelay_proto::Route;
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Message, Presence};

use super::paths::{Path, PathSet};
use crate::relay_connection::RelayConnection;

/// Discards the paths to the previous source.
pub fn forget_source(paths: &mut PathSet) {
    for path in paths.iter_mut() {
        path.presence = Presence::Absent;
        path.is_bridged = false;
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
