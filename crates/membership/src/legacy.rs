//! How to read a removal that has no record of its own: one of the release 0.4.0 or earlier, one on a full roster, or one
//! that a list or a publisher has restored.

use blindrelay_client::admin::MemberField::{LegacyLeaseEnd, LegacyOwnSerial};
use blindrelay_client::admin::{MemberField, Register};
use blindrelay_proto::Serial;

/// Each concurrent repetition of a removal by 0.4.0's service raised the serial by 1, up to this much beyond its lease.
const MAX_SERIAL_LEAD_S: u32 = 60;

/// Returns the serial that dates the removal in the subscriber's `register` or `bound`, unless there is none, or 0.4.0's
/// service took it for its own. `get_value` returns the member's fields.
pub fn find_legacy_removal(
    register: Register,
    bound: Serial,
    get_value: impl Fn(MemberField) -> u32,
) -> Option<Serial> {
    let lease_end = get_value(LegacyLeaseEnd);
    let bound_serial = Some(bound.0).filter(|bound| *bound >= lease_end);
    let min_serial = if lease_end == 0 { 0 } else { lease_end.saturating_add(MAX_SERIAL_LEAD_S) };
    let revoked_serial = Some(register.revoked_serial.0.max(1))
        .filter(|serial| *serial > get_value(LegacyOwnSerial) && *serial >= min_serial);
    let is_removed = register.state.requires_readmission() || bound > register.revoked_serial;
    bound_serial.max(revoked_serial).filter(|serial| *serial > 0 && is_removed).map(Serial)
}
