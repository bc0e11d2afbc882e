//! The enrolled relays that a viewer's relays tell it about. No other client reads those messages.

use blindrelay_proto::{Delegated, Enrollment, UnixTime};
use blindrelay_session::message::VIEWER_ENROLLMENT_COUNT;

use crate::relay_connection::RelayConnection;

/// Adds `records` to the enrolled relays of `connection`, or with `replaces` makes them the only ones besides those in
/// use. Returns whether that has changed anything.
pub fn adopt_enrolled_relays(
    connection: &mut RelayConnection,
    mut records: Vec<Delegated<Enrollment>>,
    replaces: bool,
    wall: UnixTime,
) -> bool {
    let selector = &connection.selector;
    let used_keys = Vec::from_iter(selector.active_links().filter_map(|link| Some(selector.get_contact(link)?.key)));
    let (used, unused): (Vec<_>, Vec<_>) = (connection.trust.enrolled_relays().records().iter().cloned())
        .partition(|record| used_keys.contains(&record.relay().contact.key));
    records.extend(unused.into_iter().filter(|_| !replaces));
    records.truncate(VIEWER_ENROLLMENT_COUNT);
    connection.trust.set_enrolled_relays(used.into_iter().chain(records), wall)
}
