//! What the operations on one channel share: the roster's client, the list and its store.

use std::time::Duration;

use super::comparison::Comparison;
use super::error::{ChannelError, Result};
use super::migration::{add_spellings, is_upgrade_pending};
use super::observer::{Observer, Warning};
use super::standing::Standing;
use super::store::{ListStore, StoredList, UpdateOptions};
use crate::admin::Admin;
use crate::store::SubscriberList;

/// How long an issue or a synchronization waits for a concurrent update of the list.
pub(super) const LOCK_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ListState {
    Missing,
    Unreadable,
    Unauthenticated,
    Authenticated,
}

/// One channel, with a snapshot of its subscriber list. Open a new one for each operation.
pub struct ChannelAdmin<'a> {
    pub(super) admin: &'a Admin,
    store: Box<dyn ListStore + 'a>,
    pub(super) observer: Box<dyn Observer + 'a>,
    pub(super) list: SubscriberList,
    pub(super) list_state: ListState,
}

impl<'a> ChannelAdmin<'a> {
    /// Reads the list in `store`, which may have none.
    pub fn open(admin: &'a Admin, store: impl ListStore + 'a, observer: impl Observer + 'a) -> Result<Self> {
        let stored = store.load_list()?;
        Ok(Self::new(admin, Box::new(store), Box::new(observer), stored))
    }

    /// Like [`open`](Self::open), but an unreadable list is only a warning, since it must not prevent a removal.
    pub fn open_for_removal(admin: &'a Admin, store: impl ListStore + 'a, observer: impl Observer + 'a) -> Self {
        let (store, observer) = (Box::new(store), Box::new(observer));
        match store.load_list() {
            Ok(stored) => Self::new(admin, store, observer, stored),
            Err(error) => {
                observer.handle_warning(Warning::ListUnreadable(error));
                Self { list_state: ListState::Unreadable, ..Self::new(admin, store, observer, None) }
            }
        }
    }

    fn new(
        admin: &'a Admin,
        store: Box<dyn ListStore + 'a>,
        observer: Box<dyn Observer + 'a>,
        stored: Option<StoredList>,
    ) -> Self {
        let (list, list_state) = match stored {
            None => (store.create_empty_list(), ListState::Missing),
            Some(StoredList { list, is_authenticated: true }) => (list, ListState::Authenticated),
            Some(StoredList { list, is_authenticated: false }) => (list, ListState::Unauthenticated),
        };
        add_spellings(admin, &list);
        Self { admin, store, observer, list, list_state }
    }

    /// Returns the list as it was when the channel was opened, or an empty one.
    pub fn list(&self) -> &SubscriberList {
        &self.list
    }

    /// Fails with [`ChannelError::UnknownChannel`] unless a list was read.
    pub fn require_list(&self) -> Result<()> {
        match self.list_state {
            ListState::Missing | ListState::Unreadable => {
                Err(ChannelError::UnknownChannel(self.list.channel_name.clone()))
            }
            ListState::Unauthenticated | ListState::Authenticated => Ok(()),
        }
    }

    /// Returns the standing of each of `names`, in order.
    pub async fn read_standings(&self, names: &[impl AsRef<str>]) -> Result<Vec<Standing>> {
        let comparison = Comparison::read_records(self.admin, &self.list, names).await?;
        Ok(comparison.records.iter().map(|record| record.standing).collect())
    }

    /// Fails if anyone could have written the list, which would let them choose the public keys of renewed tickets.
    pub(super) async fn check_authentication(&self) -> Result<()> {
        if self.list_state == ListState::Unauthenticated && !is_upgrade_pending(self.admin, &self.list).await? {
            return Err(ChannelError::UnauthenticatedList(self.list.channel_name.clone()));
        }
        Ok(())
    }

    /// Applies `change` to the stored list, and not to the snapshot.
    pub(super) fn update_list(&self, lock_timeout: Duration, change: impl Fn(&mut SubscriberList)) -> Result<()> {
        self.store.update_list(self.get_update_options(lock_timeout), &change)
    }

    /// Like [`update_list`](Self::update_list), but fails unless every undelivered ticket can be recorded later.
    pub(super) fn reserve_deliveries(&self, change: impl Fn(&mut SubscriberList)) -> Result<()> {
        self.store
            .update_list(UpdateOptions { reserves_deliveries: true, ..self.get_update_options(LOCK_TIMEOUT) }, &change)
    }

    fn get_update_options(&self, lock_timeout: Duration) -> UpdateOptions {
        let accepts_unauthenticated = self.list_state == ListState::Unauthenticated;
        UpdateOptions { lock_timeout, reserves_deliveries: false, accepts_unauthenticated }
    }
}
