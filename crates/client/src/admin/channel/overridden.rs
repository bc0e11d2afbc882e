//! Lost removals that a subscriber's register no longer shows as lost, because the membership service has raised it since.

use std::collections::{BTreeMap, BTreeSet};

use blindrelay_proto::{Serial, SubscriberId};

use super::migration::UPGRADE_GAP_SERIAL;
use crate::admin::MemberField::{Activation, GapSerial, IssuedSerial, RemovalRecord, RevocableSerial};
use crate::admin::{Admin, AdminError, Register, SubscriberState, is_removal_overridden};
use crate::store::SubscriberList;

/// Returns those of `ids` whose removal `list` has from before the loss with `gap_serial`, and that the service has
/// served without knowing that removal or a newer activation.
pub(super) async fn find_overridden_ids(
    admin: &Admin,
    list: &SubscriberList,
    gap_serial: Serial,
    ids: impl Iterator<Item = SubscriberId>,
) -> Result<BTreeSet<SubscriberId>, AdminError> {
    let precedes_loss = |id: &SubscriberId| {
        let listed = list.get_register(id);
        gap_serial > UPGRADE_GAP_SERIAL
            && listed.state == SubscriberState::Removed
            && listed.revoked_serial < gap_serial
    };
    let ids: Vec<_> = ids.filter(|id| !id.is_suspension_key() && precedes_loss(id)).collect();
    // The service writes the activation first, so it is read last.
    let mut columns = BTreeMap::new();
    for field in [IssuedSerial, RevocableSerial, RemovalRecord, Activation] {
        let keys = ids.iter().map(|id| field.get_key(*id)).collect();
        columns.insert(field, admin.read_registers(field.get_table(list.get_channel()), keys).await?);
    }
    let is_overridden = |&(index, id): &(usize, &SubscriberId)| {
        let get_register =
            |field| if field == GapSerial { Register::removed(gap_serial) } else { columns[&field][index] };
        is_removal_overridden(list.get_register(id).revoked_serial, get_register)
    };
    Ok(ids.iter().enumerate().filter(is_overridden).map(|(_, id)| *id).collect())
}
