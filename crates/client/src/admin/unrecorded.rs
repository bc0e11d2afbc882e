//! Removals of tickets that the roster has no record of.
//!
//! Other databases may have issued such a ticket, or these before a rollback. The only bound of its serial is the Unix
//! time, so every removal revokes the serials up to that time. That value does not follow from the register, and its
//! write may reach only a minority or a publisher. So it is first stored as a removal bound, which issues read.

use std::time::Duration;

use blindrelay_proto::{Serial, StreamId, SubscriberId};
use blindrelay_roster::register::{CLOCK_REMOVAL_KEY, METADATA_CHANNEL};
use blindrelay_roster::tables::Table;

use super::roster::RosterClient;
use super::{Admin, AdminError, MemberField, Register, RemovalRecord, SubscriberState};

impl Admin {
    /// Like [`read_registers`](Self::read_registers), but a removal that has stored only its bound shows as
    /// [`SubscriberState::Removing`], as it does to an issue. So does one that was delayed past a link of the membership service,
    /// or after which that service would give one.
    pub async fn read_subscriber_registers(
        &self,
        channel: StreamId,
        ids: Vec<SubscriberId>,
    ) -> Result<Vec<Register>, AdminError> {
        let bounds = self.read_registers(Table::RemovalBounds.get_id(channel), ids.clone()).await?;
        let mut registers = self.read_registers(channel, ids.clone()).await?;
        let removed = ids.iter().zip(&mut registers).filter(|(_, register)| register.state == SubscriberState::Removed);
        let (keys, removed): (_, Vec<_>) =
            removed.map(|(id, register)| (MemberField::IssuedSerial.get_key(*id), register)).unzip();
        let issued = self.read_registers(MemberField::IssuedSerial.get_table(channel), keys).await?;
        for (register, issued) in removed.into_iter().zip(issued) {
            if issued.revoked_serial > register.revoked_serial {
                register.state = SubscriberState::Removing;
            }
        }
        let mut outranked = Vec::new();
        for ((id, register), bound) in ids.into_iter().zip(&mut registers).zip(bounds) {
            if bound.revoked_serial > register.revoked_serial {
                register.state = SubscriberState::Removing;
            }
            if register.state == SubscriberState::Removed
                && matches!(RemovalRecord::from_register(bound), RemovalRecord::Outranked(_))
            {
                outranked.push((id, register));
            }
        }
        // A list can restore a readmission after the removal before it was applied again. Only a lapse then keeps the member out.
        let ids = Vec::from_iter(outranked.iter().map(|(id, _)| *id));
        let read_field = |field| self.roster.read_field(self.timeout, channel, field, ids.clone());
        let (activations, lapses, revocable) = tokio::try_join!(
            read_field(MemberField::Activation),
            read_field(MemberField::Lapse),
            read_field(MemberField::RevocableSerial)
        )?;
        for (index, (_, register)) in outranked.into_iter().enumerate() {
            let has_lapsed = lapses[index].revoked_serial >= activations[index].revoked_serial.max(Serial(1));
            if !has_lapsed && register.revoked_serial <= revocable[index].revoked_serial {
                register.state = SubscriberState::Removing;
            }
        }
        Ok(registers)
    }
}

impl RosterClient {
    /// Marks each of `ids` whose register is below its removal bound as [`SubscriberState::Removing`]. An issue then
    /// skips the subscriber. With `is_readmission`, the readmission that follows revokes the serials up to the bound.
    pub async fn resume_interrupted_removals(
        &self,
        timeout: Duration,
        channel: StreamId,
        ids: Vec<SubscriberId>,
        is_readmission: bool,
    ) -> Result<(), AdminError> {
        let bounds = self.read_registers(timeout, Table::RemovalBounds.get_id(channel), ids.clone()).await?;
        let shared_bound = if is_readmission {
            self.read_registers(timeout, METADATA_CHANNEL, vec![CLOCK_REMOVAL_KEY]).await?[0].revoked_serial
        } else {
            Serial(0)
        };
        let bounds = ids.into_iter().zip(bounds).map(|(id, bound)| (id, bound.revoked_serial));
        let bounds: Vec<_> = bounds.filter(|(_, bound)| shared_bound.max(*bound) > Serial(0)).collect();
        let registers = self.read_registers(timeout, channel, bounds.iter().map(|(id, _)| *id).collect()).await?;
        let mut entries = Vec::new();
        for ((id, mut bound), register) in bounds.into_iter().zip(registers) {
            if matches!(register.state, SubscriberState::Removed | SubscriberState::Removing) {
                bound = bound.max(shared_bound);
            }
            if bound > register.revoked_serial {
                let revoked_serial = if is_readmission { Serial(bound.0 - 1) } else { register.revoked_serial };
                entries.push((id, Register { revoked_serial, state: SubscriberState::Removing }));
            }
        }
        self.write_registers(timeout, channel, entries).await
    }
}
