//! A generator's tickets and invites, which it can issue before the run starts.

use std::collections::BTreeMap;

use blindrelay_client::store::InviteEntry;
use blindrelay_proto::{Entropy, Invite, Signer, ViewerAccess};

use super::{Context, Share};
use crate::plan::{Deployment, Plan};

/// Limits the memory of a long run. Later tickets and invites are issued when they are needed.
const MAX_PREPARED_COUNT: usize = 20_000;

/// Tickets by viewer and invites by call.
pub struct Credentials {
    tickets: BTreeMap<u32, ViewerAccess>,
    invites: BTreeMap<u32, (Signer, Invite, InviteEntry)>,
    entropy: Entropy,
}

impl Credentials {
    /// Issues what the clients of `share` need, so that no signature delays the event loop.
    pub fn prepare(plan: &Plan, deployment: &Deployment, share: &Share, mut entropy: Entropy) -> Self {
        let viewers = share.select_items(&plan.viewers).take(MAX_PREPARED_COUNT);
        let calls = share.select_items(&plan.calls).take(MAX_PREPARED_COUNT);
        Self {
            tickets: viewers.map(|(index, viewer)| (index, deployment.issue_ticket(index, viewer.stream))).collect(),
            invites: calls.map(|(index, _)| (index, deployment.issue_invite(index, &mut entropy))).collect(),
            entropy,
        }
    }

    /// Returns the ticket of `viewer`. Every call returns the same one.
    pub(super) fn take_ticket(&mut self, context: &Context, viewer: u32) -> ViewerAccess {
        let issue_ticket = || context.deployment.issue_ticket(viewer, context.plan.viewers[viewer as usize].stream);
        let mut access = self.tickets.remove(&viewer).unwrap_or_else(issue_ticket);
        // The first `viewer` tickets include this many old ones.
        let count_old = |viewer| (f64::from(viewer) * context.plan.scenario.cluster.old_ticket_percent / 100.0) as u32;
        access.channel_secret.take_if(|_| count_old(viewer + 1) > count_old(viewer));
        access
    }

    /// Returns the reporter and the invite of `call`, which stay the same until they are released.
    pub(super) fn get_invite(&mut self, context: &Context, call: u32) -> &(Signer, Invite, InviteEntry) {
        self.invites.entry(call).or_insert_with(|| context.deployment.issue_invite(call, &mut self.entropy))
    }

    pub(super) fn release_invite(&mut self, call: u32) {
        self.invites.remove(&call);
    }
}
