//! Scenario files: the cluster, the links, the audience, the faults and the expected results of one run.

mod event;
mod number;
mod simulator;
#[cfg(test)]
mod tests;
mod validate;

use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;
use std::time::Duration;

pub use blindrelay_net::LinkProfile;
pub use event::{Action, Disk, Effect, Event, Selector, Tamper, TamperMode, Target};
use number::deserialize_integer;
use serde::Deserialize;
pub use simulator::{ControlFault, ControlFaultPeriod, CpuSharePeriod, Simulator, ZoneLink};

/// The most renditions of one video.
pub const MAX_RENDITION_COUNT: usize = 7;
/// The largest scenario file.
const MAX_FILE_LENGTH: u64 = 1 << 20;
const DEFAULT_MAX_VIEWERS_PER_THREAD: usize = 50_000;

/// Why a scenario is invalid, as one line.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ScenarioError(String);

impl ScenarioError {
    /// Escapes the control characters in `message`, which may quote the file.
    fn new(message: &str) -> Self {
        let escape = |character: char| match character.is_control() {
            true => character.escape_default().to_string(),
            false => character.to_string(),
        };
        Self(message.trim().chars().map(escape).collect())
    }
}

/// A validated scenario. Times are seconds from the moment that the cluster is ready.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Appears in the report.
    pub name: String,
    /// Determines media sizes, link faults, churn and random targets.
    #[serde(default, deserialize_with = "deserialize_integer")]
    pub seed: u64,
    /// The length of the run.
    pub duration_s: f64,
    /// The servers.
    pub cluster: Cluster,
    /// Media profiles by name.
    #[serde(default)]
    pub media: BTreeMap<String, MediaProfile>,
    /// Link profiles by name.
    #[serde(default, rename = "link")]
    pub links: BTreeMap<String, LinkProfile>,
    /// Which link profile applies where.
    #[serde(default)]
    pub network: Network,
    /// The broadcasts.
    #[serde(default, rename = "broadcast")]
    pub broadcasts: Vec<Broadcast>,
    /// The one-to-one calls.
    pub calls: Option<Calls>,
    /// Faults and bursts of joins, in the order of the file.
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
    /// The faults that only `sim` can inject.
    #[serde(default)]
    pub simulator: Simulator,
    /// Bounds on report fields, by dotted path.
    #[serde(default)]
    pub expect: BTreeMap<String, Bound>,
}

/// The `[cluster]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// The number of relays.
    #[serde(deserialize_with = "deserialize_integer")]
    pub relay_count: u32,
    /// The number of roster nodes.
    #[serde(deserialize_with = "deserialize_integer")]
    pub roster_count: u32,
    /// The number of key distributors in processes of their own.
    #[serde(default, deserialize_with = "deserialize_integer")]
    pub distributor_count: u32,
    /// The share of tickets without a channel secret, whose viewers cannot use those distributors.
    #[serde(default)]
    pub old_ticket_percent: f64,
    /// The worker threads in each relay process.
    #[serde(default = "get_one", deserialize_with = "deserialize_integer")]
    pub relay_thread_count: u8,
    /// Relays and clients are split evenly over this many zones. 0 selects one zone for each machine.
    #[serde(default, deserialize_with = "deserialize_integer")]
    pub zone_count: u32,
    /// A relay redirects viewers beyond this number. 0 selects 50,000 for each thread.
    #[serde(default, deserialize_with = "deserialize_integer")]
    pub max_viewers_per_relay: u32,
    /// Each relay's `--max-egress-mbps`; 0 for none.
    #[serde(default)]
    pub max_egress_mbps_per_relay: u32,
}

impl Cluster {
    /// Returns the most viewers of one relay process.
    pub fn get_max_viewer_count(&self) -> usize {
        match self.max_viewers_per_relay {
            0 => DEFAULT_MAX_VIEWERS_PER_THREAD * usize::from(self.relay_thread_count),
            count => count as usize,
        }
    }

    /// Returns the configured limit of one relay's egress, in bytes per second.
    pub fn get_max_egress_rate(&self) -> Option<f64> {
        (self.max_egress_mbps_per_relay > 0).then(|| f64::from(self.max_egress_mbps_per_relay) * 1e6 / 8.0)
    }
}

/// A `[media.NAME]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MediaProfile {
    /// The audio bitrate, at 50 frames a second. 0 disables audio.
    pub audio_kbps: f64,
    /// The video bitrate, at 30 frames a second. 0 disables video.
    pub video_kbps: f64,
    /// The time between keyframes that nobody requested.
    pub keyframe_interval_s: f64,
    /// The mean keyframe size divided by the mean delta frame size.
    pub keyframe_size_ratio: f64,
    /// Whether the encoder makes a keyframe when the sender asks for one.
    pub obeys_keyframe_requests: bool,
    /// The renditions of the video, lowest first. They replace `video_kbps` and `keyframe_interval_s`.
    pub renditions: Vec<Rendition>,
}

/// One encoding of a video.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rendition {
    /// The bitrate.
    pub kbps: f64,
    /// The time between keyframes that nobody requested.
    #[serde(default = "get_default_keyframe_interval_s")]
    pub keyframe_interval_s: f64,
}

fn get_default_keyframe_interval_s() -> f64 {
    2.0
}

impl MediaProfile {
    /// Returns the renditions of the video, lowest first. `video_kbps` gives one.
    pub fn list_renditions(&self) -> Vec<Rendition> {
        if self.video_kbps > 0.0 {
            return vec![Rendition { kbps: self.video_kbps, keyframe_interval_s: self.keyframe_interval_s }];
        }
        self.renditions.clone()
    }
}

impl Default for MediaProfile {
    fn default() -> Self {
        Self {
            audio_kbps: 0.0,
            video_kbps: 0.0,
            keyframe_interval_s: get_default_keyframe_interval_s(),
            keyframe_size_ratio: 8.0,
            obeys_keyframe_requests: true,
            renditions: Vec::new(),
        }
    }
}

/// The `[network]` table. A link without a profile is clean.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// The profile between servers, and from the administrator.
    pub backbone: Option<String>,
    /// The profile between a publisher and any server.
    pub publisher: Option<String>,
    /// The shares of viewers and call parties by profile. They are normalized to a sum of 1.
    pub clients: BTreeMap<String, f64>,
    /// The shares of viewers and call parties by carrier. Without any, all use UDP.
    pub carriers: BTreeMap<Carrier, f64>,
    /// Whether the sockets of viewers and call parties use UDP receive offload.
    pub client_gro: bool,
    /// The rate of one queue for all that a relay sends. 0 is unlimited.
    pub relay_egress_kbps: f64,
}

/// What carries the datagrams of a viewer or call party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Carrier {
    /// As a native client.
    Udp,
    /// As a browser.
    WebTransport,
}

impl Network {
    /// Returns the share of viewers and call parties that are browsers, from 0 to 1.
    pub fn get_browser_share(&self) -> f64 {
        self.carriers.get(&Carrier::WebTransport).map_or(0.0, |share| share / self.carriers.values().sum::<f64>())
    }

    /// Returns whether the relays must serve WebTransport.
    pub fn has_browsers(&self) -> bool {
        self.get_browser_share() > 0.0
    }
}

impl Default for Network {
    fn default() -> Self {
        Self {
            backbone: None,
            publisher: None,
            clients: BTreeMap::new(),
            carriers: BTreeMap::new(),
            client_gro: true,
            relay_egress_kbps: 0.0,
        }
    }
}

/// A `[[broadcast]]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Broadcast {
    /// Names the broadcast in events and in the report.
    pub name: String,
    /// The name of its media profile.
    pub media: String,
    /// Viewers, churn and events are split over this many streams by a Zipf law.
    #[serde(default = "get_one", deserialize_with = "deserialize_integer")]
    pub stream_count: u32,
    /// The exponent of that law.
    #[serde(default = "get_one")]
    pub zipf_exponent: f64,
    /// The initial audience.
    #[serde(default, deserialize_with = "deserialize_integer")]
    pub viewer_count: u32,
    /// The initial audience joins evenly over this time.
    #[serde(default)]
    pub ramp_s: f64,
    /// The Poisson rate of joins after the ramp.
    #[serde(default)]
    pub joins_per_s: f64,
    /// The Poisson rate of voluntary departures after the ramp. Half of them are crashes.
    #[serde(default)]
    pub leaves_per_s: f64,
    /// The Poisson rate of removals after the ramp.
    #[serde(default)]
    pub removals_per_s: f64,
    /// The removals that the roster holds before the run, split over the streams like the viewers.
    #[serde(default, deserialize_with = "deserialize_integer")]
    pub earlier_removal_count: u32,
    /// Whether each stream has a second publisher, and both run in standby mode. Events hit only the first.
    #[serde(default)]
    pub standby: bool,
    /// When every viewer sends a question. The publisher then accepts questions, and asks for the audience's totals.
    pub questions_at_s: Option<f64>,
}

/// The `[calls]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Calls {
    /// The number of concurrent calls.
    #[serde(deserialize_with = "deserialize_integer")]
    pub count: u32,
    /// The name of the media profile of both directions.
    pub media: String,
    /// The share of calls with video.
    #[serde(default)]
    pub video_share: f64,
    /// The first calls start evenly over this time.
    #[serde(default)]
    pub ramp_s: f64,
    /// The mean of the exponential call duration. 0 keeps every call until the run ends.
    #[serde(default)]
    pub mean_duration_s: f64,
    /// The rate of reliable data that each party offers beside its media.
    #[serde(default)]
    pub data_kbps: f64,
    /// Whether media waits without limit while its party accepts no input, as it does in a pipe.
    #[serde(default)]
    pub has_blocking_input: bool,
}

/// An inclusive bound on a report field.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bound {
    /// The smallest acceptable value.
    pub min: Option<f64>,
    /// The largest acceptable value.
    pub max: Option<f64>,
}

fn get_one<T: From<u8>>() -> T {
    T::from(1)
}

impl Scenario {
    /// Reads the text of the scenario file at `path`.
    pub fn read_text(path: &Path) -> Result<String, ScenarioError> {
        let mut text = String::new();
        std::fs::File::open(path)
            .and_then(|file| file.take(MAX_FILE_LENGTH + 1).read_to_string(&mut text))
            .map_err(|error| ScenarioError::new(&format!("cannot read the scenario: {error}")))?;
        if text.len() as u64 > MAX_FILE_LENGTH {
            return Err(ScenarioError(format!("the scenario exceeds {MAX_FILE_LENGTH} bytes")));
        }
        Ok(text)
    }

    /// Reads and validates the scenario file at `path`.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        Self::parse(&Self::read_text(path)?)
    }

    /// Parses and validates `text`.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = toml::from_str(text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            ScenarioError::new(&format!("line {line_number}: {}", error.message()))
        })?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Checks every range and reference.
    pub fn validate(&self) -> Result<(), ScenarioError> {
        validate::validate_scenario(self).map_err(|message| ScenarioError::new(&message))
    }

    /// Scales the initial audiences of all broadcasts to a total of `viewer_count`. Churn rates are unchanged.
    pub fn set_viewer_count(&mut self, viewer_count: u32) -> Result<(), ScenarioError> {
        if self.broadcasts.is_empty() {
            return Err(ScenarioError::new("viewer_count cannot be set in a scenario without a broadcast"));
        }
        let weights: Vec<_> =
            self.broadcasts.iter().map(|broadcast| f64::from(broadcast.viewer_count.max(1))).collect();
        for (broadcast, count) in self.broadcasts.iter_mut().zip(apportion_count(viewer_count, &weights)) {
            broadcast.viewer_count = count;
        }
        self.validate()
    }

    /// Sets how many calls are held at once.
    pub fn set_call_count(&mut self, call_count: u32) -> Result<(), ScenarioError> {
        let calls = self.calls.as_mut().ok_or_else(|| ScenarioError::new("--calls needs a scenario with [calls]"))?;
        calls.count = call_count;
        self.validate()
    }

    /// Makes the links of `[network]` clean. Clients keep their groups in the report, and `set_link` events still apply
    /// their profiles unless `[network]` uses the same ones.
    pub fn clear_base_links(&mut self) {
        self.network.relay_egress_kbps = 0.0;
        let network = &self.network;
        for name in network.backbone.iter().chain(&network.publisher).chain(network.clients.keys()) {
            self.links.insert(name.clone(), LinkProfile::default());
        }
    }

    /// Returns the length of the run.
    pub fn get_duration(&self) -> Duration {
        Duration::from_secs_f64(self.duration_s)
    }

    /// Returns the time at which the last ramp ends.
    pub fn get_ramp_end(&self) -> Duration {
        let ramps = self.broadcasts.iter().map(|broadcast| broadcast.ramp_s);
        Duration::from_secs_f64(ramps.chain(self.calls.iter().map(|calls| calls.ramp_s)).fold(0.0, f64::max))
    }
}

/// Splits `total` into integers that are proportional to the positive `weights` and sum to `total`.
pub(crate) fn apportion_count(total: u32, weights: &[f64]) -> Vec<u32> {
    let weight_sum: f64 = weights.iter().sum();
    let (mut cumulative_weight, mut assigned_count) = (0.0, 0);
    let assign = |weight: &f64| {
        cumulative_weight += weight;
        let cumulative_count = (f64::from(total) * cumulative_weight / weight_sum).round() as u32;
        cumulative_count - std::mem::replace(&mut assigned_count, cumulative_count)
    };
    weights.iter().map(assign).collect()
}
