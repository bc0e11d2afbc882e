//! Asks the nodes of known manifests which manifest each applies, through their gateways if UDP gets no answer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_net::{EventLoop, Interface, get_now, has_route_from};
use blindrelay_proto::manifest_fetch::ManifestFetcher;
use blindrelay_proto::{
    Bootstrap, BootstrapRelay, Entropy, Manifest, ManifestId, Reachable, RelayEntry, Signed, StreamId, Trust,
};

use super::{ManifestSources, resolve_routable_addresses, run_fetch};
use crate::CarrierEvent;
use crate::node::RelayBudget;
use crate::sdk::confinement::Confinement;
use crate::sdk::tunnels::Tunnels;

/// Covers the delay of the TCP fallback, and the handshakes of a tunnel.
const GATEWAY_SOURCE_TIMEOUT: Duration = Duration::from_secs(8);
/// After this long, any answer ends the wait for a majority of the roster.
const ROSTER_TIMEOUT: Duration = Duration::from_millis(1500);
/// A reporter first asks the relays that it will listen at.
const FIRST_RELAY_COUNT: usize = 2;

type Answers = BTreeMap<SocketAddr, ManifestId>;

/// The result of [`survey_nodes`]. The manifests are verified, but a node's claim to apply one is not authenticated.
#[derive(Clone, Debug)]
pub struct NodeSurvey {
    trust: Trust,
    answers: Answers,
    carrier_events: Vec<CarrierEvent>,
}

impl NodeSurvey {
    /// Returns the manifests that the survey started from, with all that the nodes have added.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Adds the nodes that answered only the survey `earlier`, from whose result this one started.
    #[must_use]
    pub fn with_earlier_answers(self, earlier: Self) -> Self {
        Self { answers: earlier.answers.into_iter().chain(self.answers).collect(), ..self }
    }

    /// Returns the survey's changes between UDP and TCP, and why a gateway could not be reached.
    pub fn carrier_events(&self) -> &[CarrierEvent] {
        &self.carrier_events
    }

    /// Iterates over what the nodes apply. It is empty if none answered.
    pub fn list_applied_ids(&self) -> impl Iterator<Item = ManifestId> {
        self.answers.values().copied()
    }

    /// Iterates over the address of each node that answered, with what it applies.
    pub fn iterate_answers(&self) -> impl Iterator<Item = (SocketAddr, ManifestId)> {
        self.answers.iter().map(|(address, id)| (*address, *id))
    }

    /// Returns whether a node applies a fork of `id` whose roster may have no node in common with that of `id`.
    /// Then no roster node has had the choice between them, and the answers do not show which was confirmed.
    pub fn has_undecidable_fork(&self, id: ManifestId) -> bool {
        let mut trust = self.trust.clone();
        trust.select_descendant(id);
        let Some(manifest) = trust.manifest() else { return false };
        let lacks_relay = count_nodes(&self.answers, &manifest.relays, |other| trust.descends_from(other)) == 0;
        self.list_candidates().iter().filter(|(other, _)| !trust.descends_from(*other)).any(|(other, fork)| {
            // Only a descendant of `other` is kept, which may have another roster.
            let is_roster_unknown = fork.manifest_id().hash() != other.hash();
            (is_roster_unknown && lacks_relay && manifest.roster_generation > 0)
                || fork.manifest().is_some_and(|fork| !fork.has_common_roster_node(manifest))
        })
    }

    /// Returns whether a majority of the roster nodes of `manifest` answered.
    pub fn has_roster_majority(&self, manifest: &Manifest) -> bool {
        has_roster_majority(&self.answers, manifest)
    }

    /// Returns whether a majority answered of the roster nodes that all applied manifests list, if there are any.
    /// Unless they are a minority of the roster of `manifest`, a majority of that must have answered too.
    pub fn has_common_roster_majority(&self, manifest: &Manifest) -> bool {
        let common = select_common_nodes(manifest, &self.list_candidates());
        self.has_roster_majority(select_voters(manifest, &common))
            && (common.roster.is_empty() || self.has_roster_majority(&common))
    }

    /// Returns the applied manifest that a majority of its roster supports: applies, or would accept as a successor.
    ///
    /// Among several, the nodes that all of them list decide, since a node that a fork adds has never had another
    /// manifest. Otherwise it is the one that most roster nodes, and then most relays, support.
    pub fn find_prevailing_id(&self) -> Option<ManifestId> {
        let candidates = self.list_candidates();
        let prevailing = candidates.iter().max_by_key(|(id, trust)| {
            let is_ancestor = |other| trust.descends_from(other);
            let count_supporters = |manifest: &Manifest| {
                (
                    count_nodes(&self.answers, &manifest.roster, is_ancestor),
                    count_nodes(&self.answers, &manifest.relays, is_ancestor),
                )
            };
            let node_counts = trust.manifest().map(|manifest| {
                let (roster_count, relay_count) = count_supporters(manifest);
                let common = select_common_nodes(manifest, &candidates);
                let has_majority = |voters: &Manifest| count_supporters(voters).0 > voters.roster.len() / 2;
                let is_supported = has_majority(manifest) || has_majority(select_voters(manifest, &common));
                let common_count = is_supported.then(|| {
                    let (roster_count, relay_count) = count_supporters(&common);
                    roster_count + relay_count
                });
                (common_count, roster_count, relay_count)
            });
            (node_counts, id.version, id.digest)
        });
        prevailing.map(|(id, _)| *id)
    }

    /// Returns each answer with a trust that applies its newest descendant.
    fn list_candidates(&self) -> Vec<(ManifestId, Trust)> {
        let create_candidate = |id| {
            let mut trust = self.trust.clone();
            trust.select_descendant(id);
            (id, trust)
        };
        self.list_applied_ids().map(create_candidate).collect()
    }
}

/// Returns `common` if it has some roster nodes of `manifest` but no majority, since replaced nodes may be dead.
fn select_voters<'a>(manifest: &'a Manifest, common: &'a Manifest) -> &'a Manifest {
    if (1..=manifest.roster.len() / 2).contains(&common.roster.len()) { common } else { manifest }
}

/// Returns `manifest` with only the nodes whose keys the manifests of all `candidates` list.
fn select_common_nodes(manifest: &Manifest, candidates: &[(ManifestId, Trust)]) -> Manifest {
    let mut common = manifest.clone();
    for other in candidates.iter().filter_map(|(_, trust)| trust.manifest()) {
        let keys: BTreeSet<_> = list_nodes(other).map(|node| node.signing_key).collect();
        common.roster.retain(|node| keys.contains(&node.signing_key));
        common.relays.retain(|relay| keys.contains(&relay.signing_key));
    }
    common
}

/// Counts the `nodes` that gave an answer for which `is_counted` holds, at any of their addresses.
fn count_nodes(answers: &Answers, nodes: &[impl Reachable], is_counted: impl Fn(ManifestId) -> bool) -> usize {
    let ids = nodes.iter().filter_map(|node| node.list_contacts().find_map(|contact| answers.get(&contact.address)));
    ids.filter(|id| is_counted(**id)).count()
}

fn has_roster_majority(answers: &Answers, manifest: &Manifest) -> bool {
    count_nodes(answers, &manifest.roster, |_| true) > manifest.roster.len() / 2
}

/// Asks the roster nodes, a sample of the relays and the bootstrap names of the manifest of `trust` and of its forks.
///
/// With `interface`, all traffic uses it and no name is looked up. It blocks for about 10 s at most.
pub fn survey_nodes(trust: &Trust, interface: Option<&Interface>) -> io::Result<NodeSurvey> {
    run_on_own_thread(|| run_survey(trust, interface))
}

/// Asks relays of a reporter's `line` for an unexpired manifest, within `budget`: the two best, then the other permitted
/// ones, and then the bootstrap names. Pass `budget` on in [`CallOptions`](crate::CallOptions).
///
/// With `interface`, all traffic uses it and no name is looked up. Each step blocks for about 10 s at most.
pub fn survey_line_relays(
    trust: &Trust,
    line: &StreamId,
    zone: Option<&str>,
    interface: Option<&Interface>,
    budget: &mut RelayBudget,
) -> io::Result<NodeSurvey> {
    if interface.is_some() {
        budget.ignore_names();
    }
    budget.select_relays(trust, &Bootstrap::default(), line, zone);
    if budget.update_address_families(|address| has_route_from(None, interface, address)) {
        budget.select_relays(trust, &Bootstrap::default(), line, zone);
    }
    let is_current = |fetcher: &ManifestFetcher| {
        let is_unexpired = |head: &Signed<Manifest>| get_now().wall < head.get_unverified().expiry;
        fetcher.answer_count() > 0 && fetcher.trust().list_heads().iter().any(is_unexpired)
    };
    run_on_own_thread(|| {
        let mut surveyor = Surveyor::new(trust, budget.list_relays().to_vec(), interface)?;
        for count in [FIRST_RELAY_COUNT, usize::MAX] {
            if !is_current(&surveyor.fetcher) {
                surveyor.ask_sources(&ManifestSources::from_budget(budget, count), is_current)?;
            }
        }
        if !is_current(&surveyor.fetcher)
            && interface.is_none()
            && let Some(sources) =
                ManifestSources::from_resolved(resolve_routable_addresses(budget.list_names()), budget)
        {
            surveyor.ask_sources(&sources, is_current)?;
        }
        Ok(surveyor.into_survey())
    })
}

/// Like [`fetch_trust`](super::fetch_trust), but within `confinement`, and also through the gateways of `gateway_relays`
/// if UDP gets no answer. It must not run on a thread of a runtime.
pub(super) fn search_trust(
    trust: &Trust,
    sources: &ManifestSources,
    gateway_relays: Vec<BootstrapRelay>,
    confinement: Confinement,
) -> io::Result<Option<Trust>> {
    let mut sources = sources.clone();
    sources
        .addresses
        .splice(..0, gateway_relays.iter().flat_map(Reachable::list_contacts).map(|contact| contact.address));
    let mut surveyor = Surveyor::with_confinement(trust, gateway_relays, confinement)?;
    surveyor.ask_sources(&sources, |fetcher| fetcher.answer_count() > 0)?;
    let survey = surveyor.into_survey();
    Ok((!survey.answers.is_empty()).then_some(survey.trust))
}

/// Tunnels own a runtime, which cannot be closed on a thread of the caller's runtime.
fn run_on_own_thread(survey: impl FnOnce() -> io::Result<NodeSurvey> + Send) -> io::Result<NodeSurvey> {
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().name("blindrelay-survey".into());
        let thread = builder.spawn_scoped(scope, survey)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// The socket and the tunnels of one survey.
struct Surveyor {
    event_loop: EventLoop,
    tunnels: Tunnels,
    fetcher: ManifestFetcher,
    is_confined: bool,
}

impl Surveyor {
    /// Returns a surveyor that can use the gateways of `nodes`.
    fn new(trust: &Trust, nodes: Vec<BootstrapRelay>, interface: Option<&Interface>) -> io::Result<Self> {
        Self::with_confinement(trust, nodes, Confinement { interface: interface.cloned(), local_address: None })
    }

    fn with_confinement(trust: &Trust, nodes: Vec<BootstrapRelay>, confinement: Confinement) -> io::Result<Self> {
        confinement.check_reply_routes(&nodes)?;
        let event_loop = EventLoop::new(confinement.bind_socket()?)?;
        let mut entropy = Entropy::from_system();
        let is_confined = confinement.is_confined();
        let directory = Bootstrap { relays: nodes, names: Vec::new() };
        let tunnels = Tunnels::new(&directory, confinement, event_loop.create_waker(), entropy.fork());
        let mut fetcher = ManifestFetcher::new(trust.clone(), entropy);
        if directory.relays.iter().any(|node| node.list_gateways().next().is_some()) {
            fetcher.set_source_timeout(GATEWAY_SOURCE_TIMEOUT);
        }
        Ok(Self { event_loop, tunnels, fetcher, is_confined })
    }

    fn ask_sources(
        &mut self,
        sources: &ManifestSources,
        is_sufficient: impl Fn(&ManifestFetcher) -> bool,
    ) -> io::Result<()> {
        let mut sources = sources.clone();
        if self.is_confined {
            sources.names.clear();
        }
        run_fetch(&mut self.event_loop, &mut self.fetcher, &sources, Some(&mut self.tunnels), is_sufficient)
    }

    fn into_survey(mut self) -> NodeSurvey {
        let carrier_events = std::iter::from_fn(|| self.tunnels.poll_event()).collect();
        self.tunnels.close();
        NodeSurvey { trust: self.fetcher.trust().clone(), answers: self.fetcher.answers().clone(), carrier_events }
    }
}

fn run_survey(trust: &Trust, interface: Option<&Interface>) -> io::Result<NodeSurvey> {
    let mut entropy = Entropy::from_system();
    let manifests = || trust.list_heads().iter().map(Signed::get_unverified);
    let nodes = manifests().flat_map(list_nodes).map(|node| (&node).into()).collect();
    let mut surveyor = Surveyor::new(trust, nodes, interface)?;
    let start = get_now().instant;
    let mut sources = ManifestSources::default();
    for manifest in manifests() {
        sources.merge(ManifestSources::from_bootstrap(&Bootstrap::for_ticket(manifest, &mut entropy)));
        for contact in manifest.roster.iter().flat_map(Reachable::list_contacts) {
            surveyor.fetcher.add_source(start, contact.address);
        }
    }
    let is_sufficient = |fetcher: &ManifestFetcher| {
        manifests().all(|manifest| has_roster_majority(fetcher.answers(), manifest))
            || (fetcher.answer_count() > 0 && get_now().instant >= start + ROSTER_TIMEOUT)
    };
    surveyor.ask_sources(&sources, is_sufficient)?;
    Ok(surveyor.into_survey())
}

/// Iterates over the relays and the roster nodes, which answer a fetch alike.
fn list_nodes(manifest: &Manifest) -> impl Iterator<Item = RelayEntry> {
    let roster = manifest.roster.iter().map(|node| RelayEntry {
        alternatives: node.alternatives.clone(),
        ..RelayEntry::new(node.contact, node.signing_key, String::new())
    });
    manifest.relays.iter().cloned().chain(roster)
}
