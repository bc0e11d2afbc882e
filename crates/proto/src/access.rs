//! Everything that a viewer or a source needs to connect. Both records contain secrets.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::credential::{Delegated, Pass, Ticket};
use crate::identity::{Identity, VerifyingKey};
use crate::manifest::Contact;

/// The number of relays that a ticket or invite lists.
pub const BOOTSTRAP_RELAY_COUNT: usize = 6;

/// A ticket with its secret and the relays to start from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewerAccess {
    /// The organization's key.
    pub organization: VerifyingKey,
    /// Relays to try until one of them supplies the manifest.
    pub bootstrap: Vec<Contact>,
    /// The signed ticket.
    pub ticket: Delegated<Ticket>,
    /// The secret of the ticket's identity.
    pub identity: Identity,
}

/// A reporter's invite to one source. The reporter's keys are in the credential of `pass`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invite {
    /// The organization's key.
    pub organization: VerifyingKey,
    /// The best-ranked relays for the reporter's line, best first.
    pub bootstrap: Vec<Contact>,
    /// Admits the source to relays.
    pub pass: Delegated<Pass>,
    /// The secret of the pass's identity.
    pub identity: Identity,
    /// Authenticates the source to the reporter. Relays never see it.
    pub psk: Zeroizing<[u8; 32]>,
}

impl std::fmt::Debug for Invite {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Invite").field("pass", &self.pass).finish_non_exhaustive()
    }
}
