//! What `manifest sign` checks before a change of the roster.
//!
//! Nodes report a data loss if they have skipped a roster generation, which may have confirmed removals. So a change
//! starts a new generation only once the previous one is committed: a majority of its nodes has served.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::admin::Admin;
use blindrelay_net::get_now;
use blindrelay_proto::{Entropy, Manifest, Role};
use clap::Args;

use super::authority::Authority;
use crate::context::{Context, block_on, read_trust};
use crate::failure::failure;

/// The validity of the credential that asks the nodes, which is never stored. It allows for a slow clock on this host.
const MONITOR_VALIDITY: Duration = Duration::from_secs(24 * 3600);

#[derive(Args)]
pub struct RosterChangeOptions {
    /// Allow a change to the roster nodes' keys, number or order; the nodes that leave must be stopped first
    #[arg(long)]
    pub change_roster: bool,
    /// Replace the previous roster change, with which the roster has never served, as after a wrong key
    #[arg(long, requires = "change_roster")]
    pub amend: bool,
    /// State that the roster has served since the previous roster change, so that the nodes are not asked
    #[arg(long, requires = "change_roster", conflicts_with = "amend")]
    assume_committed: bool,
}

impl RosterChangeOptions {
    /// Refuses a change from the roster at `manifest_path` to that of `next` unless it is allowed, and warns if it can
    /// lose removals.
    pub fn check_change(
        &self,
        context: &Context,
        authority: &Authority,
        manifest_path: &Path,
        next: &Manifest,
    ) -> Result<()> {
        let Some(previous) = authority.manifest() else { return Ok(()) };
        let [previous_keys, next_keys] =
            [previous, next].map(|manifest| manifest.roster.iter().map(|node| node.signing_key).collect::<Vec<_>>());
        if previous_keys == next_keys {
            return Ok(());
        }
        if !self.change_roster {
            return Err(failure!(
                InvalidInput,
                "the roster nodes' keys, number or order differ from the previous manifest; follow \"Roster\" in \
                 docs/operations.md, then pass --change-roster"
            ));
        }
        if previous_keys.iter().filter(|key| next_keys.contains(key)).count() <= previous_keys.len() / 2 {
            context.output.print_warning(
                "no majority of the previous roster nodes remains, so removed subscribers may be able to watch again",
            );
        }
        if previous.roster_generation == 0 && self.amend {
            return Err(failure!(InvalidInput, "{manifest_path:?} has no roster change to replace; omit --amend"));
        }
        if previous.roster_generation == 0 || self.assume_committed {
            return Ok(());
        }
        let monitor = authority.key.issue_credential(
            Role::Monitor,
            get_now().wall + MONITOR_VALIDITY,
            &mut Entropy::from_system(),
        );
        let answers =
            block_on(async { Ok(Admin::start(monitor, read_trust(manifest_path)?)?.check_roster_change().await?) })?;
        let (serving_count, node_count) = (answers.iter().filter(|is_serving| **is_serving).count(), answers.len());
        let summary = format!(
            "nothing was signed: {serving_count} of {node_count} roster nodes serve with the previous roster change"
        );
        match self.amend {
            true if serving_count > 0 => {
                Err(failure!(InvalidInput, "{summary}, so it cannot be replaced; omit --amend"))
            }
            false if serving_count <= node_count / 2 => Err(failure!(
                Unavailable,
                "{summary}, and another change before it is committed counts as a data loss. Complete it first; or pass \
                 --amend if the roster has never served with it, as after a wrong key; or pass --assume-committed if it \
                 has, and the nodes are stopped or unreachable from this host"
            )),
            _ => Ok(()),
        }
    }
}
