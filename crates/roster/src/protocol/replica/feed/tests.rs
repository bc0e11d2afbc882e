//! The claims of several watchers at the feeds of one node.

use blindrelay_proto::distribution::{Applicant, ChannelRoot, Clearance};
use blindrelay_proto::{Entropy, Identity, Serial};

use super::*;
use crate::protocol::view::ViewTracker;

const CHANNEL: StreamId = StreamId([1; 16]);
const SUBSCRIBER: SubscriberId = SubscriberId([2; 16]);

struct Node {
    now: Instant,
    feeds: Feeds,
    hello_count: u8,
}

impl Node {
    fn start(now: Instant) -> Self {
        let mut feeds = Feeds::new(BootId([0; 16]), HistoryLimits { max_initial_count: 1, page_count: 1 });
        feeds.discard_idle_feeds(now);
        Self { now, feeds, hello_count: 0 }
    }

    /// Returns a node that has run for long enough to call claims exclusive.
    fn new() -> Self {
        Self { now: Instant::ZERO + CLAIM_LIFETIME, ..Self::start(Instant::ZERO) }
    }

    /// Answers a probe of `view`, and returns its request.
    fn answer_probe(&mut self, view: &mut ViewTracker) -> FeedRequest {
        self.answer_probe_in_slot(view, 0)
    }

    fn answer_probe_in_slot(&mut self, view: &mut ViewTracker, slot: usize) -> FeedRequest {
        self.now += Duration::from_millis(1);
        view.start_probe(self.now);
        let request = view.create_request(slot, 32);
        let page = self.feeds.read_page(self.now, &Table::default(), &CHANNEL, &request, 32);
        view.handle_page(slot, Some(self.now), page, false);
        while view.poll_event().is_some() {}
        request
    }

    fn create_applicant(&mut self) -> Applicant {
        self.hello_count += 1;
        Applicant { subscriber: SUBSCRIBER, serial: Serial(1), hello_id: [self.hello_count; 16] }
    }

    /// Returns the clearance of a new hello of the subscriber at `view`.
    fn claim_subscriber(&mut self, view: &mut ViewTracker) -> Clearance {
        let applicant = self.create_applicant();
        assert_eq!(view.check_applicant(&applicant), Clearance::Pending);
        (0..3).for_each(|_| drop(self.answer_probe(view)));
        view.check_applicant(&applicant)
    }
}

fn create_view(watcher: u64) -> ViewTracker {
    create_view_of_nodes(1, watcher)
}

fn create_view_of_nodes(node_count: usize, watcher: u64) -> ViewTracker {
    let root = ChannelRoot::derive(&Identity::generate(&mut Entropy::from_seed(1)));
    let mut view = ViewTracker::new(node_count, watcher);
    view.enable_claims(root.derive_channel_secret(&CHANNEL).derive_claim_key());
    view
}

#[test]
fn claim_with_a_restarted_node_in_its_first_majority_waits_briefly_for_the_last_node() {
    for (last_slot, expected_clearance) in [(2, Clearance::Exclusive), (1, Clearance::Shared)] {
        let mut nodes = [Node::start(Node::new().now), Node::new(), Node::new()];
        let mut view = create_view_of_nodes(3, 1);
        let applicant = nodes[0].create_applicant();
        view.check_applicant(&applicant);
        for slot in [0, 0, 0, 1, 1, 1] {
            nodes[slot].answer_probe_in_slot(&mut view, slot);
        }
        assert_eq!(view.check_applicant(&applicant), Clearance::Pending);
        nodes[1].now += Duration::from_millis(200);
        (0..3).for_each(|_| drop(nodes[last_slot].answer_probe_in_slot(&mut view, last_slot)));
        assert_eq!(view.check_applicant(&applicant), expected_clearance);
    }
}

#[test]
fn claim_is_exclusive_unless_a_recently_probed_feed_has_it_too() {
    let (mut node, [mut first, mut second]) = (Node::new(), [1, 2].map(create_view));
    assert_eq!(node.claim_subscriber(&mut first), Clearance::Exclusive);
    assert_eq!(node.claim_subscriber(&mut first), Clearance::Exclusive);
    assert_eq!(node.claim_subscriber(&mut second), Clearance::Shared);
    node.now += CLAIM_LIFETIME;
    assert_eq!(node.claim_subscriber(&mut second), Clearance::Exclusive);
}

#[test]
fn node_that_may_have_lost_a_feed_calls_no_claim_exclusive() {
    assert_eq!(Node::start(Instant::ZERO).claim_subscriber(&mut create_view(1)), Clearance::Shared);
    let mut node = Node::new();
    node.claim_subscriber(&mut create_view(0));
    let mut views: Vec<_> = (1..=MAX_CHANNEL_FEED_COUNT as u64).map(create_view).collect();
    views.iter_mut().for_each(|view| drop(node.answer_probe(view)));
    assert_eq!(node.claim_subscriber(&mut views[0]), Clearance::Shared);
}

#[test]
fn feed_that_overflows_in_a_mass_removal_keeps_only_its_own_claims_shared() {
    let (mut node, [mut first, mut second]) = (Node::new(), [1, 2].map(create_view));
    node.claim_subscriber(&mut first);
    let revocations = Vec::from_iter((0..2000u128).map(|index| (SubscriberId(index.to_be_bytes()), Serial(1))));
    node.feeds.push_revocations(&CHANNEL, &revocations);
    assert!(node.feeds.channels[&CHANNEL].iter().all(|feed| feed.queue.is_empty()));
    assert_eq!(node.claim_subscriber(&mut second), Clearance::Shared);
    let applicant = Applicant { subscriber: SubscriberId([3; 16]), ..node.create_applicant() };
    second.check_applicant(&applicant);
    (0..3).for_each(|_| drop(node.answer_probe(&mut second)));
    assert_eq!(second.check_applicant(&applicant), Clearance::Exclusive);
}

#[test]
fn restored_watcher_meets_the_claim_of_its_original() {
    let (mut node, mut original) = (Node::new(), create_view(1));
    node.claim_subscriber(&mut original);
    let mut restored = original.clone();
    assert_eq!(node.claim_subscriber(&mut original), Clearance::Exclusive);
    assert_eq!(node.claim_subscriber(&mut restored), Clearance::Shared);
}

#[test]
fn claim_lapses_only_after_a_whole_lifetime_without_a_session() {
    let (mut node, [mut first, mut second]) = (Node::new(), [1, 2].map(create_view));
    node.claim_subscriber(&mut first);
    for (has_session, expected) in
        [(true, Clearance::Shared), (false, Clearance::Shared), (false, Clearance::Exclusive)]
    {
        node.now += CLAIM_LIFETIME;
        first.release_claims(node.now, |_| has_session);
        node.answer_probe(&mut first);
        assert_eq!(node.claim_subscriber(&mut second), expected);
    }
}

#[test]
fn claim_names_no_prefix_to_a_feed_that_covers_all_subscribers() {
    let (mut node, mut view) = (Node::new(), create_view(1));
    node.answer_probe(&mut view);
    view.check_applicant(&node.create_applicant());
    let request = node.answer_probe(&mut view);
    assert_eq!((request.lookups.prefixes.len(), request.claims.unwrap().changes.len()), (0, 1));
}

#[test]
fn probe_after_an_offer_has_a_nonce_that_the_original_process_never_used() {
    let [mut original, mut restored] = [1, 1].map(create_view);
    restored.bind_nonces(b"offer");
    [&mut original, &mut restored].into_iter().for_each(|view| view.start_probe(Instant::ZERO));
    assert_eq!(restored.get_send_time(original.nonce()), None);
}
