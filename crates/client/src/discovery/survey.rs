//! Asks the nodes of known manifests which manifest each applies, through their gateways if UDP gets no answer.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_net::{EventLoop, Interface, Socket, get_now};
use blindrelay_proto::manifest_fetch::ManifestFetcher;
use blindrelay_proto::{Bootstrap, Entropy, Manifest, ManifestId, Reachable, RelayEntry, Signed, Trust};

use super::{ManifestSources, run_fetch};
use crate::sdk::tunnels::{Confinement, Tunnels};

/// Covers the delay of the TCP fallback, and the handshakes of a tunnel.
const GATEWAY_SOURCE_TIMEOUT: Duration = Duration::from_secs(8);
/// After this long, any answer ends the wait for a majority of the roster.
const ROSTER_TIMEOUT: Duration = Duration::from_millis(1500);

type Answers = BTreeMap<SocketAddr, ManifestId>;

/// The result of [`survey_nodes`]. The manifests are verified, but a node's claim to apply one is not authenticated.
#[derive(Clone, Debug)]
pub struct NodeSurvey {
    trust: Trust,
    answers: Answers,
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

    /// Iterates over what the nodes apply. It is empty if none answered.
    pub fn list_applied_ids(&self) -> impl Iterator<Item = ManifestId> {
        self.answers.values().copied()
    }

    /// Returns whether a majority of the roster nodes of `manifest` answered.
    pub fn has_roster_majority(&self, manifest: &Manifest) -> bool {
        has_roster_majority(&self.answers, manifest)
    }

    /// Returns the applied manifest that most roster nodes, and then most relays, apply or would accept as a successor.
    pub fn find_prevailing_id(&self) -> Option<ManifestId> {
        self.list_applied_ids().max_by_key(|id| {
            let mut trust = self.trust.clone();
            trust.select_descendant(*id);
            let node_counts = trust.manifest().map(|manifest| {
                let is_ancestor = |other| trust.descends_from(other);
                (
                    count_nodes(&self.answers, &manifest.roster, is_ancestor),
                    count_nodes(&self.answers, &manifest.relays, is_ancestor),
                )
            });
            (node_counts, id.version, id.digest)
        })
    }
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
    // Tunnels own a runtime, which cannot be closed on a thread of the caller's runtime.
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().name("blindrelay-survey".into());
        let thread = builder.spawn_scoped(scope, || run_survey(trust, interface))?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn run_survey(trust: &Trust, interface: Option<&Interface>) -> io::Result<NodeSurvey> {
    let socket = Socket::bind_ephemeral()?;
    interface.map(|interface| interface.bind_socket(&socket)).transpose()?;
    let mut event_loop = EventLoop::new(socket)?;
    let mut entropy = Entropy::from_system();
    let confinement = Confinement { interface: interface.cloned(), local_address: None };
    let manifests = || trust.list_heads().iter().map(Signed::get_unverified);
    let nodes = manifests().flat_map(list_nodes).map(|node| (&node).into()).collect();
    let directory = Bootstrap { relays: nodes, names: Vec::new() };
    let mut tunnels = Tunnels::new(&directory, confinement, event_loop.create_waker(), entropy.fork());

    let mut fetcher = ManifestFetcher::new(trust.clone(), entropy.fork());
    if directory.relays.iter().any(|node| node.list_gateways().next().is_some()) {
        fetcher.set_source_timeout(GATEWAY_SOURCE_TIMEOUT);
    }
    let start = get_now().instant;
    let mut sources = ManifestSources::default();
    for manifest in manifests() {
        sources.merge(ManifestSources::from_bootstrap(&Bootstrap::for_ticket(manifest, &mut entropy)));
        for contact in manifest.roster.iter().flat_map(Reachable::list_contacts) {
            fetcher.add_source(start, contact.address);
        }
    }
    if interface.is_some() {
        sources.names.clear();
    }
    let is_sufficient = |fetcher: &ManifestFetcher| {
        manifests().all(|manifest| has_roster_majority(fetcher.answers(), manifest))
            || (fetcher.answer_count() > 0 && get_now().instant >= start + ROSTER_TIMEOUT)
    };
    let result = run_fetch(&mut event_loop, &mut fetcher, &sources, Some(&mut tunnels), is_sufficient);
    tunnels.close();
    result?;
    Ok(NodeSurvey { trust: fetcher.trust().clone(), answers: fetcher.answers().clone() })
}

/// Iterates over the relays and the roster nodes, which answer a fetch alike.
fn list_nodes(manifest: &Manifest) -> impl Iterator<Item = RelayEntry> {
    let roster = manifest.roster.iter().map(|node| RelayEntry {
        alternatives: node.alternatives.clone(),
        ..RelayEntry::new(node.contact, node.signing_key, String::new())
    });
    manifest.relays.iter().cloned().chain(roster)
}
