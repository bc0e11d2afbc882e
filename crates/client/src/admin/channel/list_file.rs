//! A subscriber list in a file.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use blindrelay_proto::{Serial, VerifyingKey};

use super::error::{ChannelError, Result};
use super::migration::UPGRADE_GAP_SERIAL;
use super::store::{ListStore, StoredList, UpdateOptions};
use crate::store::{DirectoryLock, Envelope, FileError, FormatError, ListKey, Record, StagedFile, SubscriberList};

/// The most characters that a delivery adds to the list: 40 bytes in Base32, for an expiry, a ticket and a register.
const MAX_DELIVERY_LENGTH: usize = 64;
/// Starts the unencrypted first line of a list whose history began after a data loss. The gap serial of that loss follows.
const FIRST_GAP_PREFIX: &str = "first gap serial ";

/// The subscriber list of one channel in a file, which is encrypted under the key that all administrators share.
pub struct ListFile {
    path: PathBuf,
    organization: VerifyingKey,
    channel_name: String,
    key: ListKey,
}

impl ListFile {
    /// Returns the store at `path`, which need not exist.
    pub fn new(path: PathBuf, organization: VerifyingKey, channel_name: &str, key: ListKey) -> Self {
        Self { path, organization, channel_name: channel_name.to_owned(), key }
    }

    /// Returns the gap serial of the latest data loss that is known to precede every ticket and removal in the list.
    /// It needs no key.
    pub fn read_first_gap_serial(&self) -> Option<Serial> {
        let mut head = [0; 32];
        File::open(&self.path).ok()?.read_exact(&mut head).ok()?;
        let line = str::from_utf8(&head).ok()?.lines().next()?;
        line.strip_prefix(FIRST_GAP_PREFIX)?.parse().ok().map(Serial)
    }
}

/// Returns whether `list` has more than the first issue's announcement.
fn has_history(list: &SubscriberList) -> bool {
    !list.registers.is_empty() || list.entries.values().any(|entry| entry.expiry.is_some() || !entry.is_undelivered)
}

impl ListStore for ListFile {
    fn create_empty_list(&self) -> SubscriberList {
        SubscriberList::new(self.organization, self.channel_name.clone())
    }

    fn load_list(&self) -> Result<Option<StoredList>> {
        let envelope = match Envelope::load(&self.path) {
            Err(error) if error.is_not_found() => return Ok(None),
            result => result?,
        };
        let mut list = match envelope.open_sealed::<SubscriberList>(&self.key) {
            Ok(list) if list.organization == self.organization => list,
            Ok(_) | Err(FormatError::KeyIncorrect) => return Err(ChannelError::ForeignOrganization(self.path.clone())),
            Err(cause) => return Err(FileError::format(&self.path, cause).into()),
        };
        if list.channel_name != self.channel_name {
            return Err(ChannelError::ForeignChannel { path: self.path.clone(), channel_name: list.channel_name });
        }
        // Registers are written to the roster, so only authenticated ones count.
        if !envelope.is_sealed() {
            list = SubscriberList { entries: list.entries, ..self.create_empty_list() };
        }
        Ok(Some(StoredList { is_authenticated: envelope.is_sealed() || list.entries.is_empty(), list }))
    }

    fn update_list(&self, options: UpdateOptions, change: &dyn Fn(&mut SubscriberList)) -> Result<()> {
        let _lock = DirectoryLock::acquire_within(&self.path, options.lock_timeout)?;
        let mut list = match self.load_list()? {
            None => self.create_empty_list(),
            Some(stored) if stored.is_authenticated || options.accepts_unauthenticated => stored.list,
            Some(_) => return Err(ChannelError::UnauthenticatedList(self.channel_name.clone())),
        };
        let had_history = has_history(&list);
        change(&mut list);
        let first_gap_serial = if had_history { self.read_first_gap_serial() } else { Some(list.gap_serial) };
        let mut text = list.to_sealed_text(&self.key);
        if let Some(serial) = first_gap_serial.filter(|serial| *serial > UPGRADE_GAP_SERIAL) {
            text.insert_str(0, &format!("{FIRST_GAP_PREFIX}{}\n", serial.0));
        }
        let reserved_count =
            list.entries.values().filter(|entry| options.reserves_deliveries && entry.is_undelivered).count();
        StagedFile::check_line_length(&self.path, text.len() + reserved_count * MAX_DELIVERY_LENGTH)?;
        let file = StagedFile::with_line(&self.path, &text)?;
        file.share_with_directory_group()?;
        Ok(file.replace()?)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use blindrelay_proto::Entropy;

    use super::*;
    use crate::store::{OrganizationKey, SubscriberEntry};

    #[test]
    fn sample_that_began_after_a_data_loss_opens_whole() {
        let key = OrganizationKey::generate(&mut Entropy::from_seed(1));
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/list-after-data-loss").into();
        let store = ListFile::new(path, key.public_key(), "news", key.derive_list_key());
        let StoredList { list, is_authenticated } = store.load_list().unwrap().unwrap();
        assert!(is_authenticated && list.entries.keys().eq(["a@example.org"]));
        assert_eq!([Some(list.gap_serial), store.read_first_gap_serial()], [Some(Serial(1_800_000_000)); 2]);
    }

    #[test]
    fn issue_is_refused_if_its_deliveries_would_exceed_the_size_limit() {
        let directory = tempfile::tempdir().unwrap();
        let key = OrganizationKey::generate(&mut Entropy::from_seed(1));
        let path = directory.path().join("news");
        let store = ListFile::new(path, key.public_key(), "news", key.derive_list_key());
        let options =
            UpdateOptions { lock_timeout: Duration::ZERO, reserves_deliveries: true, accepts_unauthenticated: false };
        // The limit is 160 MiB before Base32. These entries take 1.4 MB, and their deliveries as much again.
        let result = store.update_list(options, &|list| {
            list.entries.insert("a".repeat((160 << 20) - 2_000_000), SubscriberEntry::default());
            (0..100_000).for_each(|index| list.insert_entry(&format!("{index:06}")).is_undelivered = true);
        });
        assert!(result.unwrap_err().to_string().contains("limit of 256 MiB"));
    }
}
