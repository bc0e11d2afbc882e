//! A channel's subscriber list on disk, and its combination with the roster's record.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::admin::{Admin, SubscriberState};
use blindrelay_client::store::{
    CredentialFile, DirectoryLock, Envelope, FileError, FormatError, ListKey, Record, StagedFile, SubscriberEntry,
    SubscriberList,
};
use blindrelay_proto::VerifyingKey;

use super::records::{Comparison, UPGRADE_GAP_SERIAL};
use crate::failure::failure;
use crate::input::names::quote_with_suggestion;
use crate::output::format_count;

const LIST_SUFFIX: &str = ".subscribers";
/// The most unknown names that an error message lists.
const MAX_REPORTED_NAME_COUNT: usize = 5;
/// The most characters that a delivery adds to the list: 40 bytes in Base32, for an expiry, a ticket and a register.
const MAX_DELIVERY_LENGTH: usize = 64;

/// Returns the path of the subscriber list of the channel `name`.
pub fn get_list_path(name: &str) -> PathBuf {
    format!("{name}{LIST_SUFFIX}").into()
}

/// Returns the names of the channels that have a list in the working directory.
pub fn find_channel_names() -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in Path::new(".").read_dir()? {
        names.extend(entry?.file_name().to_str().and_then(|name| name.strip_suffix(LIST_SUFFIX)).map(str::to_owned));
    }
    names.sort();
    Ok(names)
}

/// Returns the error for the channel `name`, which has no list.
pub fn create_unknown_channel_error(name: &str) -> anyhow::Error {
    let quoted_name = quote_with_suggestion(name, &find_channel_names().unwrap_or_default());
    let path = get_list_path(name);
    failure!(UnknownName, "unknown channel {quoted_name}: {path:?} does not exist; see `blindrelay channel --help`")
}

/// Returns the error for `names`, which neither `list` nor the roster has a record of.
pub fn create_unknown_names_error(list: &SubscriberList, names: &[&String]) -> anyhow::Error {
    let quote_name = |name: &&String| quote_with_suggestion(name, list.iterate_entries().map(|(name, _)| name));
    let quoted_names: Vec<_> = names.iter().take(MAX_REPORTED_NAME_COUNT).map(quote_name).collect();
    failure!(
        UnknownName,
        "nothing was changed: {} not in the roster or the subscriber list of {}, probably a typo: {}{}",
        format_count(names.len(), "name"),
        list.channel_name,
        quoted_names.join(", "),
        if names.len() > quoted_names.len() { " and more; --dry-run lists all" } else { "" },
    )
}

/// The subscriber list of one channel. It is encrypted under the key that all administrators share.
pub struct SubscriberStore {
    organization: VerifyingKey,
    channel_name: String,
    key: ListKey,
    /// Whether the list that was last read has entries and is not encrypted.
    is_plain: Cell<bool>,
}

impl SubscriberStore {
    pub fn new(organization: VerifyingKey, channel_name: &str, key: ListKey) -> Self {
        Self { organization, channel_name: channel_name.to_owned(), key, is_plain: Cell::new(false) }
    }

    pub fn for_credential(credential: &CredentialFile, channel_name: &str) -> Self {
        Self::new(credential.organization, channel_name, credential.derive_list_key())
    }

    pub fn create_empty_list(&self) -> SubscriberList {
        SubscriberList::new(self.organization, self.channel_name.clone())
    }

    /// Reads the list, or returns `None` if it does not exist.
    pub fn load_optional(&self) -> Result<Option<SubscriberList>> {
        let path = get_list_path(&self.channel_name);
        let envelope = match Envelope::load(&path) {
            Err(error) if error.is_not_found() => return Ok(None),
            result => result?,
        };
        let list = match envelope.open_sealed::<SubscriberList>(&self.key) {
            Ok(list) if list.organization == self.organization => list,
            Ok(_) | Err(FormatError::KeyIncorrect) => {
                return Err(failure!(InvalidInput, "{path:?} belongs to another organization"));
            }
            Err(cause) => return Err(FileError::format(&path, cause).into()),
        };
        if list.channel_name != self.channel_name {
            return Err(failure!(InvalidInput, "{path:?} is the list of the channel {:?}", list.channel_name));
        }
        self.is_plain.set(!envelope.is_sealed() && !list.entries.is_empty());
        // Registers are written to the roster, so only authenticated ones count.
        Ok(Some(if envelope.is_sealed() {
            list
        } else {
            SubscriberList { entries: list.entries, ..self.create_empty_list() }
        }))
    }

    /// Fails if the list that was read is not encrypted, except during the channel's upgrade from the release 0.1.0.
    /// Anyone can write such a list, and it would choose the public keys of renewed tickets.
    pub async fn check_encryption(&self, admin: &Admin) -> Result<()> {
        if self.is_plain.get()
            && (admin.read_gap_serial().await? != UPGRADE_GAP_SERIAL
                || admin.list_holders(self.create_empty_list().get_channel()).await?.is_complete)
        {
            return Err(self.create_plain_list_error());
        }
        Ok(())
    }

    fn create_plain_list_error(&self) -> anyhow::Error {
        failure!(
            InvalidInput,
            "{:?} is not encrypted, so anyone could have written it; restore it from a backup, or, if the release 0.1.0 \
             wrote it, run `subscriber sync --record-local-list`",
            get_list_path(&self.channel_name)
        )
    }

    /// Reads the list, which must exist.
    pub fn load_list(&self) -> Result<SubscriberList> {
        self.load_optional()?.ok_or_else(|| create_unknown_channel_error(&self.channel_name))
    }

    /// Reads the list again under the directory's lock, applies `change`, and writes the result.
    pub fn update_list(&self, lock_timeout: Duration, change: impl FnOnce(&mut SubscriberList)) -> Result<()> {
        self.write_list(lock_timeout, 0, change)
    }

    /// Like [`update_list`](Self::update_list), but fails unless every undelivered ticket can be recorded later.
    pub fn reserve_deliveries(&self, lock_timeout: Duration, change: impl FnOnce(&mut SubscriberList)) -> Result<()> {
        self.write_list(lock_timeout, MAX_DELIVERY_LENGTH, change)
    }

    fn write_list(
        &self,
        lock_timeout: Duration,
        delivery_length: usize,
        change: impl FnOnce(&mut SubscriberList),
    ) -> Result<()> {
        let path = get_list_path(&self.channel_name);
        let _lock = DirectoryLock::acquire_within(&path, lock_timeout)?;
        let was_plain = self.is_plain.get();
        let mut list = self.load_optional()?.unwrap_or_else(|| self.create_empty_list());
        if self.is_plain.replace(was_plain) && !was_plain {
            return Err(self.create_plain_list_error());
        }
        change(&mut list);
        let text = list.to_sealed_text(&self.key);
        let undelivered_count = list.entries.values().filter(|entry| entry.is_undelivered).count();
        StagedFile::check_line_length(&path, text.len() + undelivered_count * delivery_length)?;
        let file = StagedFile::with_line(&path, &text)?;
        file.share_with_directory_group()?;
        Ok(file.replace()?)
    }
}

/// Makes the operations of `admin` cover every spelling that `list` records.
pub fn add_spellings(admin: &Admin, list: &SubscriberList) {
    list.entries.values().flat_map(|entry| &entry.spellings).for_each(|spelling| admin.add_spelling(spelling));
}

/// What a command may do for a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Neither the roster nor the list has a record.
    New,
    /// An issue was interrupted, so the subscriber may have no ticket.
    Undelivered,
    Active,
    Removed,
    /// The list shows a removal that the roster lacks.
    RemovalLost,
    /// A removal was interrupted, or an unrecorded readmission may have followed it, under 0.1.0 or before a data loss.
    Unknown,
}

impl Standing {
    /// Returns the standing of a subscriber whose removal, if there is one, was not lost.
    ///
    /// The roster decides. The list matters only where the roster has no record, and for an interrupted issue.
    pub fn new(state: SubscriberState, entry: Option<&SubscriberEntry>) -> Self {
        match (state, entry) {
            (SubscriberState::Absent, None) => Self::New,
            (SubscriberState::Absent | SubscriberState::Active, Some(entry)) if entry.is_undelivered => {
                Self::Undelivered
            }
            (SubscriberState::Absent | SubscriberState::Active, _) => Self::Active,
            (SubscriberState::Removed, _) => Self::Removed,
            _ => Self::Unknown,
        }
    }

    pub fn requires_readmission(self) -> bool {
        matches!(self, Self::Removed | Self::RemovalLost | Self::Unknown)
    }

    pub fn get_label(self) -> &'static str {
        match self {
            Self::New => "absent",
            Self::Undelivered => "undelivered",
            Self::Active => "active",
            Self::Removed => "removed",
            Self::RemovalLost => "removal-lost",
            Self::Unknown => "unknown",
        }
    }
}

/// Returns the standing of each of `names`, in order.
pub async fn read_standings(admin: &Admin, list: &SubscriberList, names: &[impl AsRef<str>]) -> Result<Vec<Standing>> {
    let comparison = Comparison::read_records(admin, list, names).await?;
    Ok(comparison.records.iter().map(|record| record.standing).collect())
}

#[cfg(test)]
mod tests {
    use blindrelay_client::store::OrganizationKey;
    use blindrelay_proto::Entropy;

    use super::*;

    #[test]
    fn issue_is_refused_if_its_deliveries_would_exceed_the_size_limit() {
        let directory = tempfile::tempdir().unwrap();
        let key = OrganizationKey::generate(&mut Entropy::from_seed(1));
        let channel_path = directory.path().join("news");
        let store = SubscriberStore::new(key.public_key(), channel_path.to_str().unwrap(), key.derive_list_key());
        // The limit is 160 MiB before Base32. These entries take 1.4 MB, and their deliveries as much again.
        let result = store.reserve_deliveries(Duration::ZERO, |list| {
            list.entries.insert("a".repeat((160 << 20) - 2_000_000), SubscriberEntry::default());
            (0..100_000).for_each(|index| list.insert_entry(&format!("{index:06}")).is_undelivered = true);
        });
        assert!(result.unwrap_err().to_string().contains("limit of 256 MiB"));
    }
}
