//! The interface to the storage of a subscriber list.

use std::time::Duration;

use super::error::Result;
use crate::store::SubscriberList;

/// The result of [`ListStore::load_list`].
pub struct StoredList {
    /// The list.
    pub list: SubscriberList,
    /// False if others than administrators could have written its entries.
    pub is_authenticated: bool,
}

/// The conditions of [`ListStore::update_list`].
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct UpdateOptions {
    /// The longest wait for a concurrent update.
    pub lock_timeout: Duration,
    /// Whether the update must fail unless the store has room to record each undelivered ticket later.
    pub reserves_deliveries: bool,
    /// Whether the update may start from a list that is not authenticated.
    pub accepts_unauthenticated: bool,
}

/// Durable storage of one channel's [`SubscriberList`].
pub trait ListStore: Send + Sync {
    /// Returns the channel's list without any record.
    fn create_empty_list(&self) -> SubscriberList;

    /// Reads the list, or returns `None` if none is stored.
    fn load_list(&self) -> Result<Option<StoredList>>;

    /// Applies `change` to the stored list, or else to an empty one, and returns once the result is durable.
    /// Concurrent updates must be serialized, also between processes.
    fn update_list(&self, options: UpdateOptions, change: &dyn Fn(&mut SubscriberList)) -> Result<()>;
}
