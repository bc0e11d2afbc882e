//! The `[[event]]` tables of a scenario.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::number::deserialize_optional_integer;
use super::validate::{MAX_DURATION_S, check_range};

/// A fault or a burst of joins.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "EventTable")]
pub struct Event {
    /// When it starts.
    pub start: Duration,
    /// How long it lasts. A fault without a duration lasts until the run ends.
    pub duration: Option<Duration>,
    /// The number of targets, or of viewers.
    pub count: u32,
    /// What happens.
    pub action: Action,
}

/// What an event does.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Applies `effect` to `target`.
    Fault {
        /// What happens to each target.
        effect: Effect,
        /// Selects the targets.
        target: Target,
        /// The other side of a partition. `None` is everyone.
        peer: Option<Target>,
    },
    /// Viewers join the named broadcast, evenly over the duration.
    Join(String),
    /// Viewers leave the named broadcast, evenly over the duration.
    Leave(String),
    /// An administrator removes viewers of the named broadcast at once.
    Remove(String),
}

/// What a fault does to each of its targets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Effect {
    /// SIGKILL, and a restart with this disk after the duration.
    Kill(Disk),
    /// SIGTERM to a relay, and a restart when the duration has passed since its exit.
    Drain,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// Drops the traffic between the targets and the peers.
    Partition {
        /// Whether only what the targets send is dropped.
        is_one_way: bool,
    },
    /// Gives the targets' links the named profile.
    SetLink(String),
    /// Clients change their source port.
    Rebind,
    /// The targets send manipulated frames.
    Tamper(Tamper),
}

/// The disk with which a killed node restarts. Its identity key is always intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disk {
    /// As the node left it.
    Intact,
    /// Without any file.
    Empty,
    /// A copy that was taken at this time.
    Stale(Duration),
}

/// How a target manipulates the frames that it sends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tamper {
    /// The kind of extra copy.
    pub mode: TamperMode,
    /// The share of frames that get an extra copy.
    pub percent: f64,
    /// Whether the real frame is withheld.
    pub is_replacing: bool,
}

/// The kind of extra copy that a tampering target sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TamperMode {
    /// The frame with changed bytes.
    Alter,
    /// An earlier frame.
    Replay,
    /// A frame that is sealed with a viewer's keys.
    Forge,
    /// The frame, 15 s late.
    Delay,
    /// The bundle without its video.
    WithholdVideo,
    /// Nothing in place of a key update or slice.
    WithholdKeys,
    /// Nothing in place of a reply from the publisher or reporter.
    WithholdReplies,
    /// A reply with one bit flipped, in place of the real one.
    AlterReplies,
}

/// Selects among the relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Selector {
    /// Drawn from the seed.
    Random,
    /// Those with the most viewers.
    Busiest,
    /// The relays of the largest streams' publishers.
    Ingest,
    /// Those that feed other relays.
    Interior,
    /// Those of the first zone, then those of the second, and so on.
    Zone,
    /// Every relay.
    All,
    /// Every running relay but the event's targets.
    Others,
}

/// The `target` or `peer` of an event.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Target {
    /// `relay:SELECTOR`.
    Relay(Selector),
    /// `roster:random`.
    RandomRoster,
    /// `roster:all`.
    AllRosters,
    /// `distributor:random`.
    RandomDistributor,
    /// `distributor:all`.
    AllDistributors,
    /// `publisher:NAME`: the publisher of that broadcast's largest stream.
    Publisher(String),
    /// `viewer:random`.
    RandomViewer,
    /// `caller:random`: one party of a call.
    RandomCaller,
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let target = match text.split_once(':') {
            Some(("relay", selector)) => selector.parse().ok().map(Self::Relay),
            Some(("roster", "random")) => Some(Self::RandomRoster),
            Some(("roster", "all")) => Some(Self::AllRosters),
            Some(("distributor", "random")) => Some(Self::RandomDistributor),
            Some(("distributor", "all")) => Some(Self::AllDistributors),
            Some(("publisher", name)) => Some(Self::Publisher(name.to_owned())),
            Some(("viewer", "random")) => Some(Self::RandomViewer),
            Some(("caller", "random")) => Some(Self::RandomCaller),
            _ => None,
        };
        target.ok_or_else(|| {
            format!(
                "unknown target `{text}`, expected relay:random, relay:busiest, relay:ingest, relay:interior, relay:zone, \
                 relay:all, relay:others, roster:random, roster:all, distributor:random, distributor:all, \
                 publisher:NAME, viewer:random or caller:random"
            )
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relay(selector) => write!(formatter, "relay:{selector}"),
            Self::RandomRoster => formatter.write_str("roster:random"),
            Self::AllRosters => formatter.write_str("roster:all"),
            Self::RandomDistributor => formatter.write_str("distributor:random"),
            Self::AllDistributors => formatter.write_str("distributor:all"),
            Self::Publisher(name) => write!(formatter, "publisher:{name}"),
            Self::RandomViewer => formatter.write_str("viewer:random"),
            Self::RandomCaller => formatter.write_str("caller:random"),
        }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let count = self.count;
        let (viewers, verb_suffix) = if count == 1 { ("viewer", "s") } else { ("viewers", "") };
        match &self.action {
            Action::Fault { effect, target, .. } => {
                write!(formatter, "{} {target}", <&str>::from(effect))?;
                if count == 1 { Ok(()) } else { write!(formatter, " x{count}") }
            }
            Action::Join(name) => write!(formatter, "{count} {viewers} join{verb_suffix} {name}"),
            Action::Leave(name) => write!(formatter, "{count} {viewers} leave{verb_suffix} {name}"),
            Action::Remove(name) => write!(formatter, "remove {count} {viewers} from {name}"),
        }
    }
}

#[derive(Clone, Copy, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
enum ActionName {
    Kill,
    Drain,
    Pause,
    Partition,
    SetLink,
    Rebind,
    Join,
    Leave,
    Remove,
    Tamper,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum DiskName {
    Intact,
    Empty,
    Stale,
}

/// An event as written. The conversion takes the keys that its action uses, and any key that remains is an error.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EventTable {
    at_s: f64,
    action: ActionName,
    #[serde(default, deserialize_with = "deserialize_optional_integer")]
    count: Option<u32>,
    duration_s: Option<f64>,
    target: Option<Target>,
    peer: Option<Target>,
    one_way: Option<bool>,
    disk: Option<DiskName>,
    disk_at_s: Option<f64>,
    link: Option<String>,
    broadcast: Option<String>,
    mode: Option<TamperMode>,
    percent: Option<f64>,
    replace: Option<bool>,
}

fn convert_seconds(key: &str, seconds: f64, maximum: f64) -> Result<Duration, String> {
    check_range(key, seconds, 0.0, maximum).map(|()| Duration::from_secs_f64(seconds))
}

fn take_required<T>(value: &mut Option<T>, key: &str) -> Result<T, String> {
    value.take().ok_or_else(|| format!("the event needs the key `{key}`"))
}

impl EventTable {
    fn take_disk(&mut self) -> Result<Disk, String> {
        Ok(match self.disk.take() {
            None | Some(DiskName::Intact) => Disk::Intact,
            Some(DiskName::Empty) => Disk::Empty,
            Some(DiskName::Stale) => {
                Disk::Stale(convert_seconds("disk_at_s", take_required(&mut self.disk_at_s, "disk_at_s")?, self.at_s)?)
            }
        })
    }

    fn take_action(&mut self) -> Result<Action, String> {
        let effect = match self.action {
            ActionName::Join => return take_required(&mut self.broadcast, "broadcast").map(Action::Join),
            ActionName::Leave => return take_required(&mut self.broadcast, "broadcast").map(Action::Leave),
            ActionName::Remove => return take_required(&mut self.broadcast, "broadcast").map(Action::Remove),
            ActionName::Kill => Effect::Kill(self.take_disk()?),
            ActionName::Drain => Effect::Drain,
            ActionName::Pause => Effect::Pause,
            ActionName::Partition => Effect::Partition { is_one_way: self.one_way.take().unwrap_or(false) },
            ActionName::SetLink => Effect::SetLink(take_required(&mut self.link, "link")?),
            ActionName::Rebind => Effect::Rebind,
            ActionName::Tamper => {
                let percent = self.percent.take().unwrap_or(0.0);
                check_range("percent", percent, 0.0, 100.0)?;
                let mode = take_required(&mut self.mode, "mode")?;
                Effect::Tamper(Tamper { mode, percent, is_replacing: self.replace.take().unwrap_or(false) })
            }
        };
        let peer = self.peer.take_if(|_| matches!(effect, Effect::Partition { .. }));
        Ok(Action::Fault { effect, target: take_required(&mut self.target, "target")?, peer })
    }

    fn find_remaining_key(&self) -> Option<&'static str> {
        let keys = [
            ("duration_s", self.duration_s.is_some()),
            ("target", self.target.is_some()),
            ("peer", self.peer.is_some()),
            ("one_way", self.one_way.is_some()),
            ("disk", self.disk.is_some()),
            ("disk_at_s", self.disk_at_s.is_some()),
            ("link", self.link.is_some()),
            ("broadcast", self.broadcast.is_some()),
            ("mode", self.mode.is_some()),
            ("percent", self.percent.is_some()),
            ("replace", self.replace.is_some()),
        ];
        keys.into_iter().find_map(|(key, is_present)| is_present.then_some(key))
    }
}

impl TryFrom<EventTable> for Event {
    type Error = String;

    fn try_from(mut table: EventTable) -> Result<Self, String> {
        let start = convert_seconds("at_s", table.at_s, MAX_DURATION_S)?;
        let action = table.take_action()?;
        let duration_s = table.duration_s.take_if(|_| !matches!(table.action, ActionName::Rebind | ActionName::Remove));
        let duration = duration_s.map(|seconds| convert_seconds("duration_s", seconds, MAX_DURATION_S)).transpose()?;
        match table.find_remaining_key() {
            Some(key) => Err(format!("the key `{key}` does not apply to this `{}` event", table.action)),
            None => Ok(Self { start, duration, count: table.count.unwrap_or(1), action }),
        }
    }
}
