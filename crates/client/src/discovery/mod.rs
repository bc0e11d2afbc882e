//! Finding an organization's newest manifest through DNS names and relays' addresses, trusting only its key.

pub(crate) mod fallback;
mod survey;

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc;
use std::time::Duration;

use blindrelay_net::{EventLoop, Socket, get_now, has_route};
use blindrelay_proto::manifest_fetch::ManifestFetcher;
use blindrelay_proto::{Bootstrap, Entropy, HostName, Reachable, Trust};

pub use self::survey::{NodeSurvey, survey_line_relays, survey_nodes};
use crate::node::RelayBudget;
use crate::sdk::tunnels::Tunnels;

/// The most known addresses that are asked. It leaves room in the fetcher for the addresses of names.
const MAX_ADDRESS_COUNT: usize = 32;
/// The most addresses of one name that are asked.
const MAX_ADDRESS_COUNT_PER_NAME: usize = 8;
/// The most names of single relays that are looked up, in addition to the bootstrap names.
const MAX_RELAY_NAME_COUNT: usize = 4;
/// Once a relay has answered, the others get this long, and a download that is under way gets until it ends.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(300);
/// The longest that [`fetch_trust`] takes.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Where to ask for manifests.
#[derive(Clone, Debug, Default)]
pub struct ManifestSources {
    /// The UDP addresses of relays.
    pub addresses: Vec<SocketAddr>,
    /// Names that resolve to relays.
    pub names: Vec<HostName>,
}

impl ManifestSources {
    /// Returns the sources that a ticket for the manifest of `trust` would have.
    pub fn from_trust(trust: &Trust) -> Self {
        let sample_relays = |manifest| Bootstrap::for_ticket(manifest, &mut Entropy::from_system());
        Self::from_bootstrap(&trust.manifest().map(sample_relays).unwrap_or_default())
    }

    /// Returns the best `count` relays that `budget` permits, and charges them to it.
    fn from_budget(budget: &mut RelayBudget, count: usize) -> Self {
        Self::from_bootstrap(&Bootstrap { relays: budget.take_relays(count), names: Vec::new() })
    }

    /// Returns those `addresses` of bootstrap names that `budget` admits, or `None` if it admits none.
    fn from_resolved(mut addresses: Vec<SocketAddr>, budget: &mut RelayBudget) -> Option<Self> {
        addresses.retain(|address| budget.admit_resolved_address(*address));
        (!addresses.is_empty()).then_some(Self { addresses, names: Vec::new() })
    }

    /// Adds the sources of `other`.
    pub fn merge(&mut self, other: Self) {
        self.addresses.extend(other.addresses);
        self.names.extend(other.names);
        self.names.sort();
        self.names.dedup();
    }

    /// Returns the sources in a ticket or invite.
    pub fn from_bootstrap(bootstrap: &Bootstrap) -> Self {
        let mut relay_names: Vec<_> = bootstrap.relays.iter().flat_map(Reachable::list_names).collect();
        Entropy::from_system().shuffle(&mut relay_names);
        Self {
            addresses: bootstrap.list_contacts().iter().map(|contact| contact.address).collect(),
            names: bootstrap.names.iter().chain(relay_names.into_iter().take(MAX_RELAY_NAME_COUNT)).cloned().collect(),
        }
    }
}

/// Asks `sources` for their manifests, and returns `trust` with all that they add, or `None` if none answered.
///
/// It blocks for at most 10 s. The result's manifest may have expired.
pub fn fetch_trust(trust: &Trust, sources: &ManifestSources) -> io::Result<Option<Trust>> {
    let mut event_loop = EventLoop::new(Socket::bind_ephemeral()?)?;
    let mut fetcher = ManifestFetcher::new(trust.clone(), Entropy::from_system());
    run_fetch(&mut event_loop, &mut fetcher, sources, None, |fetcher| fetcher.answer_count() > 0)?;
    Ok((fetcher.answer_count() > 0).then(|| fetcher.trust().clone()))
}

/// Adds `sources` to `fetcher`, and runs it until it is idle, or until shortly after `is_sufficient` holds.
fn run_fetch(
    event_loop: &mut EventLoop,
    fetcher: &mut ManifestFetcher,
    sources: &ManifestSources,
    mut tunnels: Option<&mut Tunnels>,
    is_sufficient: impl Fn(&ManifestFetcher) -> bool,
) -> io::Result<()> {
    let start = get_now().instant;
    sources.addresses.iter().take(MAX_ADDRESS_COUNT).for_each(|address| fetcher.add_source(start, *address));

    let (sender, lookups) = mpsc::channel();
    for name in sources.names.clone() {
        let waker = event_loop.create_waker();
        spawn_lookup(name, sender.clone(), move || waker.wake())?;
    }

    let mut pending_lookup_count = sources.names.len();
    let mut straggler_deadline = None;
    let mut wake_time = start;
    while wake_time <= start + FETCH_TIMEOUT {
        let now = match &mut tunnels {
            Some(tunnels) => event_loop.run_once(&mut tunnels.wrap_fetcher(fetcher), Some(wake_time)).instant,
            None => event_loop.run_once(fetcher, Some(wake_time)).instant,
        };
        for addresses in lookups.try_iter() {
            pending_lookup_count -= 1;
            addresses.into_iter().for_each(|address| fetcher.add_source(now, address));
        }
        if is_sufficient(fetcher) {
            straggler_deadline.get_or_insert(now + STRAGGLER_TIMEOUT);
        }
        let is_settled = straggler_deadline.is_some_and(|deadline| now >= deadline) && !fetcher.is_downloading();
        if is_settled || (fetcher.is_idle() && pending_lookup_count == 0) {
            break;
        }
        wake_time = now + STRAGGLER_TIMEOUT / 4;
    }
    Ok(())
}

/// Each lookup has a thread, since the resolver blocks and one name may take many seconds to fail.
fn spawn_lookup(
    name: HostName,
    sender: mpsc::Sender<Vec<SocketAddr>>,
    notify_receiver: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let run_lookup = move || {
        // The receiver may have timed out already.
        let _ = sender.send(resolve_name(&name).unwrap_or_default());
        notify_receiver();
    };
    std::thread::Builder::new().name("blindrelay-lookup".into()).spawn(run_lookup).map(drop)
}

/// Returns the addresses of `names` to which this machine has a route. It blocks for at most `FETCH_TIMEOUT`.
fn resolve_routable_addresses(names: &[HostName]) -> Vec<SocketAddr> {
    let (sender, lookups) = mpsc::channel();
    // A lookup whose thread cannot start yields no address, like one that fails.
    names.iter().for_each(move |name| drop(spawn_lookup(name.clone(), sender.clone(), || ())));
    let mut deadline = get_now().instant + FETCH_TIMEOUT;
    let mut addresses = Vec::new();
    while let Ok(resolved) = lookups.recv_timeout(deadline - get_now().instant.min(deadline)) {
        addresses.extend(resolved.into_iter().filter(|address| has_route(*address)));
        if !addresses.is_empty() {
            deadline = deadline.min(get_now().instant + STRAGGLER_TIMEOUT);
        }
    }
    // A budget may admit only the first, and an IPv6 route without connectivity is the more common fault.
    addresses.sort_by_key(SocketAddr::is_ipv6);
    addresses
}

/// Looks `name` up with the system's resolver, and returns a random sample of its addresses.
pub fn resolve_name(name: &HostName) -> io::Result<Vec<SocketAddr>> {
    let mut addresses: Vec<_> = (name.host.as_str(), name.port).to_socket_addrs()?.collect();
    Entropy::from_system().shuffle(&mut addresses);
    addresses.truncate(MAX_ADDRESS_COUNT_PER_NAME);
    Ok(addresses)
}
