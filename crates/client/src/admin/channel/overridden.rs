//! Lost removals that a subscriber's register no longer shows as lost, because the membership service has raised it since.

use std::collections::BTreeSet;

use blindrelay_proto::{Serial, SubscriberId};

use super::migration::UPGRADE_GAP_SERIAL;
use crate::admin::{Admin, AdminError, MemberField, RemovalRecord, SubscriberState, is_removal_overridden};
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
    let read_field = |field: MemberField| {
        admin.read_registers(field.get_table(list.get_channel()), ids.iter().map(|id| field.get_key(*id)).collect())
    };
    // The service writes the activation before the record.
    let records = read_field(MemberField::RemovalRecord).await?;
    let (issued, activations) =
        tokio::try_join!(read_field(MemberField::IssuedSerial), read_field(MemberField::Activation))?;
    let is_overridden = |&(index, id): &(usize, &SubscriberId)| {
        let (serial, record) = (list.get_register(id).revoked_serial, RemovalRecord::from_register(records[index]));
        is_removal_overridden(serial, record, issued[index].revoked_serial, activations[index].revoked_serial.0)
    };
    Ok(ids.iter().enumerate().filter(is_overridden).map(|(_, id)| *id).collect())
}
