//! Everything that a scenario's seed determines: who joins and leaves when, the calls, and the targets of faults.
//!
//! Every process of a run computes the same plan, so machines agree on the workload without exchanging a message.

mod audience;
mod calls;
mod deployment;
mod fault_scheduler;
mod gateways;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use audience::{Departure, ViewerPlan};
use blindrelay_proto::id::hash_parts;
pub use calls::CallPlan;
pub use deployment::{Deployment, Topology};
pub use fault_scheduler::{Fault, FaultScheduler, Step};
pub(crate) use gateways::SESSION_LIMITS;
pub use gateways::create_certificate;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use crate::member::Member;
use crate::record::TAIL_DURATION;
use crate::scenario::{LinkProfile, MediaProfile, Scenario};

/// Servers, publishers and the first listeners start this long before run time 0.
pub const WARM_UP: Duration = Duration::from_secs(3);
/// A draining relay exits after this time even if it still has clients.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// One stream of a broadcast.
#[derive(Clone, Debug, PartialEq)]
pub struct StreamPlan {
    /// The index of its broadcast in the scenario.
    pub broadcast: u16,
    /// Its Zipf rank within the broadcast. The stream of rank 0 is the largest.
    pub rank: u32,
    /// What its publisher sends.
    pub media: MediaProfile,
    /// Its expected share of the broadcast's viewers.
    pub share: f64,
}

/// The workload of a scenario.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// The scenario.
    pub scenario: Scenario,
    /// The streams of all broadcasts, by broadcast and then by rank.
    pub streams: Vec<StreamPlan>,
    /// Every viewer of the run, in the order of joining.
    pub viewers: Vec<ViewerPlan>,
    /// Every call of the run, in the order of starting.
    pub calls: Vec<CallPlan>,
    /// For each link profile in the order of names, the sorted indices of the relays that it cannot reach.
    pub blocked_relays: Vec<Vec<u32>>,
}

impl Plan {
    /// Draws the plan of a validated `scenario`.
    pub fn new(scenario: Scenario) -> Self {
        let mut plan = Self::without_clients(scenario);
        plan.viewers = audience::plan_viewers(&plan.scenario, &plan.streams);
        plan.calls = calls::plan_calls(&plan.scenario);
        plan
    }

    /// Leaves out the viewers and calls, for a server or publisher whose start time and memory are measured.
    pub fn without_clients(scenario: Scenario) -> Self {
        let mut streams = Vec::new();
        for (index, broadcast) in scenario.broadcasts.iter().enumerate() {
            let get_weight = |rank: u32| f64::from(rank + 1).powf(-broadcast.zipf_exponent);
            let weight_sum: f64 = (0..broadcast.stream_count).map(get_weight).sum();
            streams.extend((0..broadcast.stream_count).map(|rank| StreamPlan {
                broadcast: index as u16,
                rank,
                media: scenario.media[&broadcast.media].clone(),
                share: get_weight(rank) / weight_sum,
            }));
        }
        let relay_count = scenario.cluster.relay_count;
        let draw_blocked_relays = |(index, link): (u64, &LinkProfile)| {
            let blocked_count = (f64::from(relay_count) * link.blocked_relay_percent / 100.0).round() as usize;
            let mut generator = create_generator(scenario.seed, "blocked relays", index);
            let mut relays = (0..relay_count).sample(&mut generator, blocked_count);
            relays.sort_unstable();
            relays
        };
        let blocked_relays = (0..).zip(scenario.links.values()).map(draw_blocked_relays).collect();
        Self { scenario, streams, viewers: Vec::new(), calls: Vec::new(), blocked_relays }
    }

    /// Returns the link profile with `index` in the order of names. Any other index is a clean link.
    pub fn get_link_profile(&self, index: u16) -> LinkProfile {
        self.scenario.links.values().nth(index.into()).copied().unwrap_or_default()
    }

    /// Returns the index of the link profile `name`. Without a name it is the index of a clean link.
    pub fn find_link(&self, name: Option<&String>) -> u16 {
        let links = &self.scenario.links;
        links.keys().position(|other| Some(other) == name).unwrap_or(links.len()) as u16
    }

    /// Returns the index of the profile of the links of `member` while no fault applies.
    pub fn get_base_link(&self, member: Member) -> u16 {
        let network = &self.scenario.network;
        match member {
            Member::Relay(_) | Member::Roster(_) | Member::Distributor(_) | Member::Administrator(_) => {
                self.find_link(network.backbone.as_ref())
            }
            Member::Publisher(_) | Member::Standby(_) => self.find_link(network.publisher.as_ref()),
            Member::Viewer(index) => self.viewers[index as usize].link,
            Member::Caller(index) => self.calls[index as usize].caller_link,
            Member::Listener(index) => self.calls[index as usize].listener_link,
        }
    }

    /// Returns whether `member` is a viewer or call party that uses WebTransport.
    pub fn is_browser(&self, member: Member) -> bool {
        // These are points of additive recurrences, whose steps are independent of those of links and media.
        let (index, squared_step) = match member {
            Member::Viewer(index) => (index, 3.0),
            Member::Caller(index) => (index, 7.0),
            Member::Listener(index) => (index, 13.0),
            _ => return false,
        };
        (f64::from(index) * f64::sqrt(squared_step)).fract() < self.scenario.network.get_browser_share()
    }

    /// Returns the sorted indices of the relays that a client on the profile with `index` cannot reach.
    pub fn get_blocked_relays(&self, index: u16) -> &[u32] {
        self.blocked_relays.get(usize::from(index)).map_or(&[], Vec::as_slice)
    }

    /// Returns the number that the payloads of the publisher or call party `sender` state as their source.
    pub fn get_source_id(&self, sender: Member) -> u32 {
        match sender {
            Member::Publisher(stream) => stream,
            Member::Listener(call) => self.streams.len() as u32 + 2 * call,
            Member::Caller(call) => self.streams.len() as u32 + 2 * call + 1,
            _ => unreachable!("{sender} sends no media"),
        }
    }

    /// Returns whether `stream` has a second publisher.
    pub fn has_standby(&self, stream: u32) -> bool {
        self.scenario.broadcasts[usize::from(self.streams[stream as usize].broadcast)].standby
    }

    /// Returns when the viewers of `stream` send their questions, if they do.
    pub fn get_question_time(&self, stream: u32) -> Option<Duration> {
        let broadcast = &self.scenario.broadcasts[usize::from(self.streams[stream as usize].broadcast)];
        broadcast.questions_at_s.map(Duration::from_secs_f64)
    }

    /// Returns the index of the largest stream of the broadcast `name`.
    pub fn find_largest_stream(&self, name: &str) -> Option<u32> {
        let is_named = |stream: &StreamPlan| self.scenario.broadcasts[usize::from(stream.broadcast)].name == name;
        self.streams.iter().position(is_named).map(|index| index as u32)
    }
}

/// Returns the random generator of item `index` of `purpose`. Purposes and items do not affect each other's draws.
pub fn create_generator(seed: u64, purpose: &str, index: u64) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(hash_parts(purpose, &[&seed.to_le_bytes(), &index.to_le_bytes()]))
}

/// Returns the time from which nothing new starts.
fn get_start_limit(scenario: &Scenario) -> Duration {
    scenario.get_duration().saturating_sub(TAIL_DURATION)
}

/// An additive recurrence in [0, 1). Its points are even over any few dozen consecutive or equally spaced indices,
/// so small runs and each generator's subset have the scenario's shares. Different irrational steps are independent.
struct EvenSequence {
    value: f64,
    step: f64,
}

impl EvenSequence {
    fn new(generator: &mut ChaCha8Rng, step: f64) -> Self {
        Self { value: generator.random(), step }
    }

    fn draw_fraction(&mut self) -> f64 {
        self.value = (self.value + self.step).fract();
        self.value
    }

    /// Returns the index of a link profile, distributed as in `network.clients`.
    fn draw_link(&mut self, scenario: &Scenario) -> u16 {
        let shares = &scenario.network.clients;
        let mut remainder = self.draw_fraction() * shares.values().sum::<f64>();
        let index = scenario.links.keys().position(|name| {
            remainder -= shares.get(name).unwrap_or(&0.0);
            remainder < 0.0
        });
        index.unwrap_or(scenario.links.len()) as u16
    }
}
