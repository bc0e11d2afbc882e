//! A channel's subscriber list on disk, and its combination with the roster's record.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::admin::{Admin, SubscriberState};
use blindrelay_client::names::normalize_subscriber_name;
use blindrelay_client::store::{
    CredentialFile, DirectoryLock, Envelope, FileError, FormatError, ListKey, Record, StagedFile, SubscriberEntry,
    SubscriberList,
};
use blindrelay_proto::VerifyingKey;

use crate::failure::failure;
use crate::input::names::quote_with_suggestion;
use crate::output::format_count;

const LIST_SUFFIX: &str = ".subscribers";
/// The most unknown names that an error message lists.
const MAX_REPORTED_NAME_COUNT: usize = 5;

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
}

impl SubscriberStore {
    pub fn new(organization: VerifyingKey, channel_name: &str, key: ListKey) -> Self {
        Self { organization, channel_name: channel_name.to_owned(), key }
    }

    pub fn for_credential(credential: &CredentialFile, channel_name: &str) -> Self {
        Self::new(credential.organization, channel_name, credential.derive_list_key())
    }

    pub fn create_empty_list(&self) -> SubscriberList {
        let channel_name = self.channel_name.clone();
        SubscriberList { organization: self.organization, channel_name, entries: Default::default() }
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
        Ok(Some(list))
    }

    /// Reads the list, which must exist.
    pub fn load_list(&self) -> Result<SubscriberList> {
        self.load_optional()?.ok_or_else(|| create_unknown_channel_error(&self.channel_name))
    }

    /// Reads the list again under the directory's lock, applies `change`, and writes the result.
    pub fn update_list(&self, lock_timeout: Duration, change: impl FnOnce(&mut SubscriberList)) -> Result<()> {
        let path = get_list_path(&self.channel_name);
        let _lock = DirectoryLock::acquire_within(&path, lock_timeout)?;
        let mut list = self.load_optional()?.unwrap_or_else(|| self.create_empty_list());
        change(&mut list);
        let file = StagedFile::with_line(&path, &list.to_sealed_text(&self.key))?;
        file.share_with_directory_group()?;
        Ok(file.replace()?)
    }
}

/// Makes the operations of `admin` cover every spelling that `list` records.
pub fn add_spellings(admin: &Admin, list: &SubscriberList) {
    list.entries.values().flat_map(|entry| &entry.spellings).for_each(|spelling| admin.add_spelling(spelling));
}

/// Sets the entries of `names` to removed. A name without an entry gets none, so that a removal never grows the list.
pub fn mark_removed(list: &mut SubscriberList, names: &[String]) {
    for name in names {
        if let Some(entry) = list.entries.get_mut(&normalize_subscriber_name(name)) {
            entry.is_removed = true;
            entry.is_undelivered = false;
        }
    }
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
    /// The list shows a removal, and the roster has stored none since it last lost data.
    RemovalLost,
    /// The roster's record is from the release 0.1.0, which did not record whether a readmission followed a removal.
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
    let states = admin.read_states(list.get_channel(), names).await?;
    let lost_names = find_lost_removals(admin, list, names).await?;
    let get_standing = |(name, state): (&str, _)| {
        if lost_names.contains(name) { Standing::RemovalLost } else { Standing::new(state, list.find_entry(name)) }
    };
    Ok(names.iter().map(AsRef::as_ref).zip(states).map(get_standing).collect())
}

/// Returns those of `names` whose removal is in `list` and may be missing from the roster. A restored database has an
/// earlier state of such a subscriber, which can be any.
pub async fn find_lost_removals<'a>(
    admin: &Admin,
    list: &SubscriberList,
    names: &'a [impl AsRef<str>],
) -> Result<BTreeSet<&'a str>> {
    let is_removed = |name: &&str| list.find_entry(name).is_some_and(|entry| entry.is_removed);
    let removed_names: Vec<_> = names.iter().map(AsRef::as_ref).filter(is_removed).collect();
    let results = admin.check_removals(list.get_channel(), &removed_names).await?;
    Ok(removed_names.into_iter().zip(results).filter(|(_, is_stored)| !is_stored).map(|(name, _)| name).collect())
}
