//! Opens a channel's subscriber list in the working directory.

use anyhow::Result;
use blindrelay_client::admin::{Admin, ChannelAdmin, ListFile, ListStore};
use blindrelay_client::store::{CredentialFile, ListKey, SubscriberList};
use blindrelay_proto::{Serial, VerifyingKey};

pub use super::list_paths::{find_channel_names, get_list_path};
pub use super::messages::create_unknown_channel_error;
use super::messages::{Printer, convert_error};
use crate::context::Context;

/// The subscriber list of one channel in the working directory.
pub struct SubscriberStore(ListFile);

impl SubscriberStore {
    pub fn new(organization: VerifyingKey, channel_name: &str, key: ListKey) -> Self {
        Self(ListFile::new(get_list_path(channel_name), organization, channel_name, key))
    }

    pub fn for_credential(credential: &CredentialFile, channel_name: &str) -> Self {
        Self::new(credential.organization, channel_name, credential.derive_list_key())
    }

    /// Reads the list, or returns `None` if it does not exist.
    pub fn load_optional(&self) -> Result<Option<SubscriberList>> {
        let stored = self.0.load_list().map_err(|error| convert_error(error, &self.0.create_empty_list()))?;
        Ok(stored.map(|stored| stored.list))
    }

    /// See [`ListFile::read_first_gap_serial`].
    pub fn read_first_gap_serial(&self) -> Option<Serial> {
        self.0.read_first_gap_serial()
    }

    /// Reads the list, which must exist.
    pub fn load_list(&self) -> Result<SubscriberList> {
        self.load_optional()?.ok_or_else(|| create_unknown_channel_error(&self.0.create_empty_list().channel_name))
    }

    /// Opens the channel, whose list need not exist.
    pub fn open_channel<'a>(self, context: &Context, admin: &'a Admin) -> Result<ChannelAdmin<'a>> {
        let (printer, list) = (self.create_printer(context), self.0.create_empty_list());
        ChannelAdmin::open(admin, self.0, printer).map_err(|error| convert_error(error, &list))
    }

    /// Opens the channel, whose list need not be readable.
    pub fn open_for_removal<'a>(self, context: &Context, admin: &'a Admin) -> ChannelAdmin<'a> {
        let printer = self.create_printer(context);
        ChannelAdmin::open_for_removal(admin, self.0, printer)
    }

    fn create_printer(&self, context: &Context) -> Printer {
        Printer { output: context.output, list: self.0.create_empty_list() }
    }
}
