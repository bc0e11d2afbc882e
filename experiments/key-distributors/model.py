#!/usr/bin/env python3
"""Randomized symbolic model of a broadcast with one or more senders and sharded key distributors.

The scheduler delays, drops, reorders and replays messages, crashes processes, restores old
disks and memory snapshots, runs several senders and several copies of a distributor concurrently,
and removes subscribers at any time. The adversary records all traffic and keeps every key that
a removed subscriber ever held. Rule numbers are those of journal/key-distributors.md.

Checked properties:
    P1        Neither the relays nor all key distributors together can derive a frame key.
    P2        No (frame key, nonce) pair seals two frames.
    P3        The subscribers removed up to T cannot open a frame sealed after T + 3 s.
    P4        A device accepts a frame once, in order, and within 10 s, also across its restarts.
    FS        All disks, the channel secret and all traffic together open no frame.
    DEVICES   At most three devices of a ticket remain once they all reach the same distributors.
    RECOVERY  After a sender restart, the viewers of running distributors play without a handshake.

Assumptions:
    - Cryptography is ideal. A handshake is atomic, and forged messages are not generated.
    - A roster reply stands for the complete replies of a majority.
    - Clock rates are within 8.3%. A sender's clock includes the time before a restore.
    - Two copies of a sender never seal within the same millisecond.
    - A restored process repeats its random values and does not detect the restore.
    - Claims go to three explicit roster nodes, which can restart and discard feeds.

Usage: model.py [--seed-count N] [--omit RULE --trace-seed SEED]
The exit status is 0 if the design has no violation and each omitted rule causes the expected one.
"""

from __future__ import annotations

import argparse
import copy
import math
import random
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple, TypeVar

GENERATION_LIFETIME_MS = 2_500
LOCKOUT_LIMIT_MS = 3_000
FRESHNESS_WINDOW_MS = 10_000
MIN_CLOCK_RATE, MAX_CLOCK_RATE = 11 / 12, 13 / 12
SUBSCRIBER_COUNT = 6
DISTRIBUTOR_SLOT_COUNT = 2
TREE_HEIGHT = 3  # The tree is binary, so that few members share several levels.
MAX_EVICTIONS_PER_COMMIT = 1
MAX_PROCESS_COUNT = 4
STEP_COUNT = 250
ROSTER_NODE_COUNT = 3
CLAIM_LIFETIME_MS = 15_000
MAX_DEVICE_COUNT = 3

Key = int
NodeName = tuple[int, int]  # (height, index)
Item = TypeVar("Item")
ROOT_NODE: NodeName = (TREE_HEIGHT, 0)


class Rule(Enum):
    """A safety rule: its number, the property that it protects, and the behavior without it."""

    FIXED_DEADLINE = ("1", "P3", "an acknowledgement restarts the generation's lifetime")
    VIEW_AFTER_OFFER = ("2a", "P3", "any view younger than 2.5 s releases a share")
    VIEW_COVERS_RECIPIENT = ("2b", "P3", "a grant precedes the subscriber's roster lookup")
    NONCE_BINDS_OFFER = ("3a", "P3", "the probe nonce is a counter")
    REPLY_BINDS_LOOKUPS = ("3b", "P3", "a roster reply states only the number of covered lookups")
    COMPLETE_EVICTION = ("4", "P3", "a commit that defers evictions carries the share")
    RETAIN_DEPARTED = ("5", "P3", "a leave signal deletes the record without a rekey")
    SHARE_MIXES_CLOCK = ("6a", "P3", "a share depends on the random generator alone")
    TREE_KEY_MIXES_HISTORY = ("6b", "P3", "tree keys depend on the random generator alone")
    NO_STORED_SHARE = ("7a", "P2", "a restarted sender loads its shares and counter from disk")
    NO_STORED_TREE = ("7b", "FS", "a distributor writes its tree to disk")
    NONCE_MIXES_CLOCK = ("7c", "P2", "the frame nonce is the counter alone")
    CHANNEL_SECRET = ("8a", "P1", "the frame key depends on the share alone")
    AUTHENTICATE_DISTRIBUTOR = ("8b", "P3", "the sender offers shares to an unauthenticated peer")
    PROOF_PER_INCARNATION = ("9", "P4", "an incarnation's first frame sets the clock anchor")
    CHECK_OTHER_FEEDS = ("10a", "P4", "a distributor looks for earlier runs only in its own table")
    CLAIM_BEFORE_RELEASE = ("10b", "P4", "a share is released while no majority holds the claims")
    REPORT_LOST_FEEDS = ("10c", "P4", "a roster node answers for the time before it lost a feed")
    CHAIN_CLAIMS = ("10d", "P4", "a feed accepts claims that do not continue its hash chain")
    RETURN_TO_BEST = ("11", "DEVICES", "a viewer stays with the distributor to which it failed over")

    def __init__(self, number: str, property_name: str, omission: str) -> None:
        self.number = number
        self.property_name = property_name
        self.omission = omission


class Offer(NamedTuple):
    distributor_instance: int
    share: Key


class RosterReply(NamedTuple):
    distributor_instance: int
    nonce: int
    covered_subscribers: frozenset[int]
    revoked_subscribers: frozenset[int]


class Frame(NamedTuple):
    incarnation: int
    counter: int
    timestamp_ms: int
    share: Key
    key: Key
    sealed_at_ms: int


class Wrap(NamedTuple):
    """`value` under `wrapping_key`. `height` is that of the new node key, or None for a share."""

    wrapping_key: Key
    value: Key
    height: int | None


@dataclass
class Sender:
    incarnation: int
    started_at_ms: int
    clock_rate: float
    random_seed: int
    random_position: int = 0
    frame_counter: int = 0
    deadlines_ms: dict[Key, float] = field(default_factory=dict)

    def read_clock(self, now_ms: int) -> float:
        return (now_ms - self.started_at_ms) * self.clock_rate


class Claim(NamedTuple):
    subscriber: int
    run: int


@dataclass
class Feed:
    """A tuple of claims stands for their hash chain."""

    claims: tuple[Claim, ...] = ()
    probed_at_ms: int = 0


@dataclass
class RosterNode:
    clock_rate: float
    lost_feed_at_ms: float = -math.inf
    feeds: dict[int, Feed] = field(default_factory=dict)


@dataclass
class Distributor:
    instance: int
    slot: int
    clock_rate: float
    watcher: int
    claims: tuple[Claim, ...] = ()
    random_position: int = 0
    commit_seed: Key = -1
    probe_nonce: int = 0
    view_time_ms: float = -math.inf
    node_keys: dict[NodeName, Key] = field(default_factory=dict)
    subscriber_by_leaf: dict[int, int] = field(default_factory=dict)
    departed_leaves: set[int] = field(default_factory=set)
    changed_leaves: set[int] = field(default_factory=set)
    lookups: list[int] = field(default_factory=list)
    covered_subscribers: frozenset[int] = frozenset()
    revoked_subscribers: set[int] = field(default_factory=set)
    received_shares: list[Key] = field(default_factory=list)
    released_share_count: int = 0
    # By nonce: the send time, and the number of shares that had arrived by then.
    probes: dict[int, tuple[int, int]] = field(default_factory=dict)
    updates: list[tuple[Wrap, ...]] = field(default_factory=list)
    # By (subscriber, run): the arrival of the leave signal, or infinity without one.
    run_end_times_ms: dict[tuple[int, int], float] = field(default_factory=dict)


@dataclass
class Viewer:
    """One run of a subscriber's device. It starts without a stored position."""

    subscriber: int
    run: int
    started_at_ms: int
    clock_rate: float
    distributor: Distributor | None = None
    leaf: int = 0
    next_update_index: int = 0
    path_keys: dict[int, Key] = field(default_factory=dict)
    shares: set[Key] = field(default_factory=set)
    # By incarnation: the creation time of the nonce, and the sender's timestamp in the proof.
    anchors: dict[int, tuple[int, int]] = field(default_factory=dict)
    position: tuple[int, int] = (-1, -1)
    granted_at_ms: int = 0
    history_shares: frozenset[Key] = frozenset()
    history_age_ms: float = 0.0


Process = TypeVar("Process", Sender, Distributor)


def copy_process(process: Process) -> Process:
    """Returns a copy of `process` that shares no mutable container with it."""
    duplicate = copy.copy(process)
    vars(duplicate).update({name: copy.copy(value) for name, value in vars(process).items()})
    return duplicate


class Simulation:
    """One random history, determined by `seed` and `omitted_rule`."""

    def __init__(self, seed: int, omitted_rule: Rule | None, is_tracing: bool = False) -> None:
        self.generator = random.Random(seed)
        self.omitted_rule = omitted_rule
        self.is_tracing = is_tracing
        self.now_ms = 0
        self.identifier_count = 0
        self.terms: dict[tuple[Hashable, ...], Key] = {}
        self.ciphertexts: defaultdict[Key, set[Key]] = defaultdict(set)
        self.channel_secret = self.derive_key("channel secret")
        self.relay_link_key = self.derive_key("relay link")
        self.distributor_keys: set[Key] = set()
        self.disk_keys: set[Key] = set()
        self.subscriber_keys: defaultdict[int, set[Key]] = defaultdict(set)
        self.frame_key_inputs: dict[Key, frozenset[Key]] = {}
        self.removal_times_ms: dict[int, int] = {}
        self.senders: list[Sender] = []
        self.distributors: list[Distributor] = []
        self.viewers: dict[int, Viewer] = {}
        self.sender_snapshots: list[Sender] = []
        self.distributor_snapshots: list[Distributor] = []
        self.offers: list[Offer] = []
        self.replies: list[RosterReply] = []
        self.frames: list[Frame] = []
        self.used_nonces: set[tuple[Key, int, int]] = set()
        self.accepting_runs: dict[tuple[int, Frame], int] = {}
        self.last_accepted_frames: dict[int, Frame] = {}
        self.violations: dict[str, str] = {}
        self.event_counts: Counter[str] = Counter()
        self.longest_lockout_ms = 0
        self.roster_nodes = [RosterNode(self.draw_clock_rate()) for _ in range(ROSTER_NODE_COUNT)]
        self.delivery_probability = self.generator.choice([0.5, 0.8, 1.0])
        self.are_claims_lost = False

    def has_rule(self, rule: Rule) -> bool:
        return rule is not self.omitted_rule

    def derive_key(self, *inputs: Hashable) -> Key:
        """Models a one-way function: the results are equal only if `inputs` are."""
        return self.terms.setdefault(inputs, len(self.terms))

    def create_identifier(self) -> int:
        self.identifier_count += 1
        return self.identifier_count

    def draw_clock_rate(self) -> float:
        return self.generator.choice([MIN_CLOCK_RATE, 1.0, MAX_CLOCK_RATE])

    def draw_delivery(self) -> bool:
        return self.generator.random() < self.delivery_probability

    def choose_recent(self, items: Sequence[Item]) -> Item:
        """Returns an element of `items`, with a bias toward the last three."""
        return self.generator.choice(items[-3:] if self.generator.random() < 0.7 else items)

    def record_event(self, name: str, **details: object) -> None:
        self.event_counts[name] += 1
        if self.is_tracing:
            print(f"{self.now_ms:>7} ms  {name} {details}")

    def record_violation(self, property_name: str, message: str) -> None:
        self.violations.setdefault(property_name, message)

    # Sender

    def create_generation(self, sender: Sender) -> None:
        clock_ms = sender.read_clock(self.now_ms)
        sender.random_position += 1
        mixed_clock_ms = clock_ms if self.has_rule(Rule.SHARE_MIXES_CLOCK) else None
        share = self.derive_key("share", sender.random_seed, sender.random_position, mixed_clock_ms)
        sender.deadlines_ms[share] = clock_ms + GENERATION_LIFETIME_MS
        self.record_event("generation", incarnation=sender.incarnation, share=share)
        if not self.has_rule(Rule.AUTHENTICATE_DISTRIBUTOR):
            self.ciphertexts[self.relay_link_key].add(share)
        for slot in range(DISTRIBUTOR_SLOT_COUNT):
            instances = [distributor.instance for distributor in self.distributors if distributor.slot == slot]
            for instance in instances:
                self.send_offer(sender, Offer(instance, share))

    def send_offer(self, sender: Sender, offer: Offer) -> None:
        link_key = self.derive_key("distributor link", sender.random_seed, offer.distributor_instance)
        self.distributor_keys.add(link_key)
        self.ciphertexts[link_key].add(offer.share)
        self.offers.append(offer)
        for distributor in self.distributors:
            if distributor.instance == offer.distributor_instance and self.draw_delivery():
                self.handle_offer(distributor, offer)

    def handle_acknowledgement(self, share: Key) -> None:
        if self.has_rule(Rule.FIXED_DEADLINE):
            return
        for sender in self.senders:
            if share in sender.deadlines_ms:
                sender.deadlines_ms[share] = sender.read_clock(self.now_ms) + GENERATION_LIFETIME_MS

    def seal_frame(self, sender: Sender) -> Frame | None:
        """Seals under any unexpired generation, which covers every activation policy."""
        clock_ms = sender.read_clock(self.now_ms)
        shares = [share for share, deadline in sender.deadlines_ms.items() if clock_ms < deadline]
        if not shares:
            return None
        share = self.generator.choice(shares)
        uses_channel_secret = self.has_rule(Rule.CHANNEL_SECRET)
        inputs = frozenset([share, self.channel_secret] if uses_channel_secret else [share])
        key = self.derive_key("frame key", inputs)
        self.frame_key_inputs[key] = inputs
        sender.frame_counter += 1
        frame = Frame(sender.incarnation, sender.frame_counter, int(clock_ms), share, key, self.now_ms)
        nonce_timestamp_ms = frame.timestamp_ms if self.has_rule(Rule.NONCE_MIXES_CLOCK) else 0
        if (key, frame.counter, nonce_timestamp_ms) in self.used_nonces:
            self.record_violation("P2", f"{frame} repeats a key and nonce")
        self.used_nonces.add((key, frame.counter, nonce_timestamp_ms))
        self.frames.append(frame)
        self.record_event("frame", share=share, counter=frame.counter)
        self.event_counts["frame with concurrent senders"] += len(self.senders) > 1
        return frame

    # Key distributor

    def handle_offer(self, distributor: Distributor, offer: Offer) -> None:
        if offer.share in distributor.received_shares:
            return
        distributor.received_shares.append(offer.share)
        self.record_event("offer", distributor=distributor.instance, share=offer.share)
        is_view_recent = self.now_ms - distributor.view_time_ms < GENERATION_LIFETIME_MS
        if is_view_recent and not self.has_rule(Rule.VIEW_AFTER_OFFER):
            self.release_shares(distributor, len(distributor.received_shares))
        self.send_probe(distributor, offer.share)

    def send_probe(self, distributor: Distributor, new_share: Key | None = None) -> None:
        bound_share = new_share if self.has_rule(Rule.NONCE_BINDS_OFFER) else None
        distributor.probe_nonce = self.derive_key("nonce", distributor.instance, distributor.probe_nonce, bound_share)
        distributor.probes[distributor.probe_nonce] = (self.now_ms, len(distributor.received_shares))
        # The network prefers a recorded reply with the same nonce to a current one.
        reply = next((reply for reply in self.replies if reply.nonce == distributor.probe_nonce), None)
        if reply is None:
            covered = frozenset(distributor.lookups)
            revoked = covered.intersection(self.removal_times_ms)
            reply = RosterReply(distributor.instance, distributor.probe_nonce, covered, revoked)
            self.replies.append(reply)
        if self.draw_delivery():
            self.handle_reply(distributor, reply)

    def handle_reply(self, distributor: Distributor, reply: RosterReply) -> None:
        if reply.nonce not in distributor.probes:
            return
        sent_at_ms, share_count = distributor.probes[reply.nonce]
        distributor.revoked_subscribers |= reply.revoked_subscribers
        # One reply must support both the released shares and the covered subscribers.
        if share_count < distributor.released_share_count:
            return
        covered_subscribers = frozenset(distributor.lookups[: len(reply.covered_subscribers)])
        if covered_subscribers != reply.covered_subscribers and self.has_rule(Rule.REPLY_BINDS_LOOKUPS):
            return
        if len(reply.covered_subscribers) > len(distributor.lookups) or covered_subscribers < distributor.covered_subscribers:
            return
        distributor.covered_subscribers = covered_subscribers
        distributor.view_time_ms = max(distributor.view_time_ms, sent_at_ms)
        self.release_shares(distributor, share_count)

    def send_claims(self, distributor: Distributor) -> list[RosterNode]:
        """Returns the nodes that have confirmed all claims of `distributor`."""
        confirming_nodes = []
        for node in self.roster_nodes:
            if self.are_claims_lost or not self.draw_delivery():
                continue
            feed = node.feeds.setdefault(distributor.watcher, Feed())
            feed.probed_at_ms = self.now_ms
            is_fork = distributor.claims[: len(feed.claims)] != feed.claims and self.has_rule(Rule.CHAIN_CLAIMS)
            if not is_fork:
                feed.claims = distributor.claims
            if not self.draw_delivery():
                continue
            if is_fork:
                distributor.watcher = self.derive_key("watcher", distributor.watcher, distributor.claims)
                self.record_event("fork detection", distributor=distributor.instance)
                return []
            confirming_nodes.append(node)
        return confirming_nodes

    def has_claim_majority(self, nodes: list[RosterNode]) -> bool:
        return len(nodes) > ROSTER_NODE_COUNT // 2 or not self.has_rule(Rule.CLAIM_BEFORE_RELEASE)

    def is_exclusive(self, node: RosterNode, watcher: int, subscriber: int) -> bool:
        """Returns whether `node` knows that no other watcher has recently served `subscriber`."""
        oldest_ms = self.now_ms - CLAIM_LIFETIME_MS / node.clock_rate
        if node.lost_feed_at_ms > oldest_ms and self.has_rule(Rule.REPORT_LOST_FEEDS):
            return False
        other_feeds = [feed for other, feed in node.feeds.items() if other != watcher and feed.probed_at_ms > oldest_ms]
        is_shared = any(claim.subscriber == subscriber for feed in other_feeds for claim in feed.claims)
        return not (is_shared and self.has_rule(Rule.CHECK_OTHER_FEEDS))

    def release_shares(self, distributor: Distributor, share_count: int) -> None:
        if not self.has_claim_majority(self.send_claims(distributor)):
            return
        for share in distributor.received_shares[distributor.released_share_count : share_count]:
            while True:
                revoked_leaves = [
                    leaf
                    for leaf, subscriber in distributor.subscriber_by_leaf.items()
                    if subscriber in distributor.revoked_subscribers
                ]
                for leaf in revoked_leaves[:MAX_EVICTIONS_PER_COMMIT]:
                    self.evict_leaf(distributor, leaf)
                is_complete = len(revoked_leaves) <= MAX_EVICTIONS_PER_COMMIT
                if is_complete or not self.has_rule(Rule.COMPLETE_EVICTION):
                    break
                self.commit_tree(distributor, None)
            self.commit_tree(distributor, share)
            distributor.released_share_count += 1
            self.record_event("release", distributor=distributor.instance, share=share)
            self.handle_acknowledgement(share)

    def evict_leaf(self, distributor: Distributor, leaf: int) -> None:
        distributor.subscriber_by_leaf.pop(leaf, None)
        distributor.departed_leaves.discard(leaf)
        del distributor.node_keys[0, leaf]
        distributor.changed_leaves.add(leaf)
        self.record_event("eviction", distributor=distributor.instance, leaf=leaf)

    def commit_tree(self, distributor: Distributor, share: Key | None) -> None:
        """Replaces the root key and the keys above changed leaves, and wraps `share` if given."""
        distributor.random_position += 1
        changes = tuple((leaf, distributor.node_keys.get((0, leaf))) for leaf in sorted(distributor.changed_leaves))
        mixes_history = self.has_rule(Rule.TREE_KEY_MIXES_HISTORY)
        history = (distributor.commit_seed, share, changes) if mixes_history else None
        distributor.commit_seed = self.derive_key("seed", distributor.instance, distributor.random_position, history)
        wraps: list[Wrap] = []
        for height in range(1, TREE_HEIGHT + 1):
            indices = {0} if height == TREE_HEIGHT else {leaf >> height for leaf in distributor.changed_leaves}
            for index in sorted(indices):
                key = self.derive_key("node", distributor.commit_seed, height, index)
                distributor.node_keys[height, index] = key
                for child in ((height - 1, 2 * index), (height - 1, 2 * index + 1)):
                    if child in distributor.node_keys:
                        wraps.append(Wrap(distributor.node_keys[child], key, height))
        distributor.changed_leaves.clear()
        if share is not None:
            wraps.append(Wrap(distributor.node_keys[ROOT_NODE], share, None))
        for wrap in wraps:
            self.ciphertexts[wrap.wrapping_key].add(wrap.value)
        distributor.updates.append(tuple(wraps))

    def admit_viewer(self, distributor: Distributor, viewer: Viewer) -> None:
        subscriber = viewer.subscriber
        if subscriber not in distributor.lookups:
            distributor.lookups.append(subscriber)
        if subscriber not in distributor.covered_subscribers:
            self.send_probe(distributor)
        if subscriber not in distributor.covered_subscribers and self.has_rule(Rule.VIEW_COVERS_RECIPIENT):
            return
        free_leaves = [leaf for leaf in range(1 << TREE_HEIGHT) if (0, leaf) not in distributor.node_keys]
        if subscriber in distributor.revoked_subscribers or not free_leaves:
            return
        distributor.claims += (Claim(subscriber, viewer.run),)
        nodes = self.send_claims(distributor)
        if not self.has_claim_majority(nodes):
            return
        exclusive_count = sum(self.is_exclusive(node, distributor.watcher, subscriber) for node in nodes)
        leaf, leaf_key = free_leaves[0], self.derive_key("leaf", self.create_identifier())
        distributor.node_keys[0, leaf] = leaf_key
        distributor.subscriber_by_leaf[leaf] = subscriber
        distributor.changed_leaves.add(leaf)
        granted_shares = distributor.received_shares[: distributor.released_share_count]
        self.ciphertexts[leaf_key].update(granted_shares)
        self.subscriber_keys[subscriber].add(leaf_key)
        self.distributor_keys.add(leaf_key)
        if viewer.distributor is None and exclusive_count > ROSTER_NODE_COUNT // 2:
            self.grant_history(distributor, viewer, frozenset(granted_shares))
        distributor.run_end_times_ms[subscriber, viewer.run] = math.inf
        viewer.distributor, viewer.leaf, viewer.path_keys = distributor, leaf, {0: leaf_key}
        viewer.next_update_index = len(distributor.updates)
        viewer.shares.update(granted_shares)
        self.record_event("admission", distributor=distributor.instance, subscriber=subscriber, leaf=leaf)

    def grant_history(self, distributor: Distributor, viewer: Viewer, shares: frozenset[Key]) -> None:
        """Sets which frames from before its own start `viewer` may accept."""
        self.record_event("history grant", subscriber=viewer.subscriber)
        age_ms = math.inf
        for (subscriber, _), end_ms in distributor.run_end_times_ms.items():
            if subscriber == viewer.subscriber:
                age_ms = min(age_ms, max(0.0, self.now_ms - end_ms) * distributor.clock_rate)
        viewer.granted_at_ms, viewer.history_shares, viewer.history_age_ms = self.now_ms, shares, age_ms

    # Viewer

    def apply_updates(self, viewer: Viewer) -> None:
        """Applies the distributor's updates in order. `viewer` keeps only its newest path keys."""
        if viewer.distributor is None:
            return
        for update in viewer.distributor.updates[viewer.next_update_index :]:
            for wrap in update:
                if wrap.wrapping_key not in viewer.path_keys.values():
                    continue
                if wrap.height is None:
                    viewer.shares.add(wrap.value)
                else:
                    viewer.path_keys[wrap.height] = wrap.value
        viewer.next_update_index = len(viewer.distributor.updates)

    def prove_clock(self, viewer: Viewer, sender: Sender) -> None:
        viewer.anchors[sender.incarnation] = (self.now_ms, int(sender.read_clock(self.now_ms)))

    def receive_frame(self, viewer: Viewer, frame: Frame) -> bool:
        """Returns whether `viewer` accepts `frame`."""
        self.apply_updates(viewer)
        if frame.share not in viewer.shares or (frame.incarnation, frame.counter) <= viewer.position:
            return False
        if viewer.anchors and not self.has_rule(Rule.PROOF_PER_INCARNATION):
            viewer.anchors.setdefault(frame.incarnation, (self.now_ms, frame.timestamp_ms))
        if frame.incarnation not in viewer.anchors:
            return False
        requested_at_ms, proof_timestamp_ms = viewer.anchors[frame.incarnation]
        sender_elapsed_ms = frame.timestamp_ms - proof_timestamp_ms - 1
        sender_rate = MIN_CLOCK_RATE if sender_elapsed_ms < 0 else MAX_CLOCK_RATE
        local_elapsed_ms = (self.now_ms - requested_at_ms) * viewer.clock_rate
        age_bound_ms = local_elapsed_ms / MIN_CLOCK_RATE - sender_elapsed_ms / sender_rate
        age_limit_ms = (self.now_ms - viewer.started_at_ms) * viewer.clock_rate
        if frame.share in viewer.history_shares:
            grant_age_ms = (self.now_ms - viewer.granted_at_ms) * viewer.clock_rate
            age_limit_ms = max(age_limit_ms, grant_age_ms + viewer.history_age_ms)
        follows_earlier_runs = sender_elapsed_ms >= 0 or age_bound_ms <= age_limit_ms / MAX_CLOCK_RATE
        if age_bound_ms > FRESHNESS_WINDOW_MS or not follows_earlier_runs:
            return False
        viewer.position = (frame.incarnation, frame.counter)
        self.check_acceptance(viewer, frame)
        return True

    # Scheduler actions

    def start_sender(self) -> None:
        sender = Sender(self.create_identifier(), self.now_ms, self.draw_clock_rate(), self.create_identifier())
        if self.sender_snapshots and not self.has_rule(Rule.NO_STORED_SHARE):
            stored = self.choose_recent(self.sender_snapshots)
            sender.frame_counter = stored.frame_counter
            sender.deadlines_ms = dict.fromkeys(list(stored.deadlines_ms)[-1:], GENERATION_LIFETIME_MS)
        self.senders = [*self.senders, sender][-MAX_PROCESS_COUNT:]
        self.record_event("sender start", incarnation=sender.incarnation)
        self.create_generation(sender)
        self.seal_frame(sender)

    def crash_senders(self) -> None:
        self.senders = [sender for sender in self.senders if self.generator.random() < 0.3]
        self.record_event("sender crash", running_count=len(self.senders))

    def start_distributor(self, slot: int | None = None) -> None:
        slot = self.generator.randrange(DISTRIBUTOR_SLOT_COUNT) if slot is None else slot
        instance = self.create_identifier()
        distributor = Distributor(instance, slot, self.draw_clock_rate(), self.derive_key("watcher", instance))
        self.distributors = [*self.distributors, distributor][-MAX_PROCESS_COUNT:]
        self.record_event("distributor start", distributor=distributor.instance, slot=slot)

    def crash_distributor(self) -> None:
        if self.distributors:
            distributor = self.distributors.pop(self.generator.randrange(len(self.distributors)))
            self.record_event("distributor crash", distributor=distributor.instance)
            if self.generator.random() < 0.7:
                self.start_distributor(distributor.slot)

    def restart_roster_node(self) -> None:
        node = self.generator.choice(self.roster_nodes)
        node.feeds, node.lost_feed_at_ms = {}, self.now_ms
        self.record_event("roster restart")

    def take_snapshots(self) -> None:
        self.sender_snapshots.extend(copy_process(sender) for sender in self.senders)
        self.distributor_snapshots.extend(copy_process(distributor) for distributor in self.distributors)
        if not self.has_rule(Rule.NO_STORED_SHARE):
            self.disk_keys.update(share for sender in self.senders for share in sender.deadlines_ms)
        if not self.has_rule(Rule.NO_STORED_TREE):
            self.disk_keys.update(key for distributor in self.distributors for key in distributor.node_keys.values())
        self.record_event("snapshot")

    def restore_sender(self) -> None:
        if self.sender_snapshots:
            sender = copy_process(self.choose_recent(self.sender_snapshots))
            self.senders = [*self.senders, sender][-MAX_PROCESS_COUNT:]
            self.record_event("sender restore", incarnation=sender.incarnation)

    def restore_distributor(self) -> None:
        if self.distributor_snapshots:
            distributor = copy_process(self.choose_recent(self.distributor_snapshots))
            self.distributors = [*self.distributors, distributor][-MAX_PROCESS_COUNT:]
            self.record_event("distributor restore", distributor=distributor.instance)

    def remove_subscribers(self) -> None:
        for subscriber in self.generator.sample(range(SUBSCRIBER_COUNT), self.generator.choice([1, 1, 2])):
            if subscriber not in self.removal_times_ms and len(self.removal_times_ms) < SUBSCRIBER_COUNT - 2:
                self.removal_times_ms[subscriber] = self.now_ms
                self.record_event("removal", subscriber=subscriber)
                self.event_counts["removal without a sender"] += not self.senders

    def restart_viewer(self) -> None:
        """Runs a device twice in quick succession, with a restore and a roster restart possibly in between."""
        subscriber = self.generator.randrange(SUBSCRIBER_COUNT)
        self.take_snapshots()
        for run_index in range(2):
            self.viewers.pop(subscriber, None)
            self.now_ms += 2
            self.are_claims_lost = run_index == 0 and self.generator.random() < 0.2
            self.join_viewer(subscriber)
            self.are_claims_lost = False
            self.receive_frame(self.viewers[subscriber], self.frames[-1])
            for inject_fault in (self.restore_distributor, self.restart_roster_node):
                if run_index == 0 and self.generator.random() < 0.5:
                    inject_fault()

    def join_viewer(self, subscriber: int | None = None) -> None:
        subscriber = self.generator.randrange(SUBSCRIBER_COUNT) if subscriber is None else subscriber
        if subscriber not in self.viewers:
            self.viewers[subscriber] = Viewer(subscriber, self.create_identifier(), self.now_ms, self.draw_clock_rate())
        if self.distributors:
            self.admit_viewer(self.generator.choice(self.distributors), self.viewers[subscriber])
        if self.senders:
            self.prove_clock(self.viewers[subscriber], self.generator.choice(self.senders))

    def stop_viewer(self) -> None:
        viewer = self.viewers.pop(self.generator.randrange(SUBSCRIBER_COUNT), None)
        if viewer is None or viewer.distributor is None:
            return
        distributor, has_leave_signal = viewer.distributor, self.generator.random() < 0.6
        self.record_event("viewer stop", subscriber=viewer.subscriber, has_leave_signal=has_leave_signal)
        if has_leave_signal and distributor.node_keys.get((0, viewer.leaf)) == viewer.path_keys[0]:
            distributor.departed_leaves.add(viewer.leaf)
            distributor.run_end_times_ms[viewer.subscriber, viewer.run] = self.now_ms
            if not self.has_rule(Rule.RETAIN_DEPARTED):
                del distributor.subscriber_by_leaf[viewer.leaf]

    def evict_departed(self) -> None:
        for distributor in self.distributors:
            if distributor.departed_leaves:
                self.evict_leaf(distributor, min(distributor.departed_leaves))

    def rotate_generation(self) -> None:
        if self.senders:
            self.create_generation(self.generator.choice(self.senders))

    def broadcast_frame(self) -> None:
        frame = self.seal_frame(self.generator.choice(self.senders)) if self.senders else None
        for viewer in self.viewers.values():
            if frame is not None and self.draw_delivery():
                self.receive_frame(viewer, frame)

    def replay_frame(self) -> None:
        for viewer in self.viewers.values():
            self.receive_frame(viewer, self.choose_recent(self.frames))

    def replay_distributor_messages(self) -> None:
        if not self.distributors:
            return
        distributor = self.generator.choice(self.distributors)
        if offers := [offer for offer in self.offers if offer.distributor_instance == distributor.instance]:
            self.handle_offer(distributor, self.choose_recent(offers))
        if replies := [reply for reply in self.replies if reply.distributor_instance == distributor.instance]:
            self.handle_reply(distributor, self.choose_recent(replies))

    def advance_time(self) -> None:
        self.now_ms += self.generator.choice([20, 100, 200, 500, 500, 1_000, 2_000, 2_700])

    # Property checks

    def check_acceptance(self, viewer: Viewer, frame: Frame) -> None:
        self.record_event("acceptance", subscriber=viewer.subscriber, counter=frame.counter)
        earlier_run = self.accepting_runs.get((viewer.subscriber, frame))
        if earlier_run is not None:
            self.record_violation("P4", f"subscriber {viewer.subscriber} accepted {frame} twice")
        if self.now_ms - frame.sealed_at_ms > FRESHNESS_WINDOW_MS:
            self.record_violation("P4", f"{frame} was accepted at {self.now_ms} ms")
        previous = self.last_accepted_frames.get(viewer.run, frame)
        if (frame.incarnation, frame.counter) < (previous.incarnation, previous.counter):
            self.record_violation("P4", f"{frame} was accepted after {previous}")
        self.accepting_runs[viewer.subscriber, frame] = viewer.run
        self.last_accepted_frames[viewer.run] = frame

    def find_readable_frames(self, initial_keys: Iterable[Key]) -> list[Frame]:
        """Returns the frames that `initial_keys` open, with all past and future traffic."""
        known_keys = {self.relay_link_key, *initial_keys}
        unprocessed_keys = list(known_keys)
        while unprocessed_keys:
            new_keys = self.ciphertexts[unprocessed_keys.pop()] - known_keys
            known_keys |= new_keys
            unprocessed_keys.extend(new_keys)
        return [frame for frame in self.frames if self.frame_key_inputs[frame.key] <= known_keys]

    def check_secrecy(self) -> None:
        if frames := self.find_readable_frames(self.distributor_keys):
            self.record_violation("P1", f"relays and key distributors can open {frames[0]}")
        if frames := self.find_readable_frames({self.channel_secret, *self.disk_keys}):
            self.record_violation("FS", f"stored secrets open {frames[0]}")
        coalition_keys = {self.channel_secret}
        for subscriber, removed_at_ms in self.removal_times_ms.items():
            coalition_keys |= self.subscriber_keys[subscriber]
            for frame in self.find_readable_frames(coalition_keys)[-1:]:
                lockout_ms = frame.sealed_at_ms - removed_at_ms
                self.longest_lockout_ms = max(self.longest_lockout_ms, lockout_ms)
                if lockout_ms > LOCKOUT_LIMIT_MS:
                    self.record_violation("P3", f"subscribers removed by {removed_at_ms} ms can open {frame}")

    def check_recovery(self) -> None:
        """Replaces all senders by a new one on a lossless network. No viewer handshakes."""
        self.senders, self.sender_snapshots, self.delivery_probability = [], [], 1.0
        for running_distributor in self.distributors:
            while not self.send_claims(running_distributor):
                pass
        self.start_sender()
        for viewer in self.viewers.values():
            self.prove_clock(viewer, self.senders[0])
        self.now_ms += 20
        frame = self.seal_frame(self.senders[0])
        for viewer in self.viewers.values():
            distributor = viewer.distributor
            if distributor is None or viewer.subscriber in self.removal_times_ms:
                continue
            slot_distributors = [other for other in self.distributors if other.slot == distributor.slot]
            if len(slot_distributors) == 1 and slot_distributors[0] is distributor:
                self.record_event("resumption", subscriber=viewer.subscriber)
                if frame is None or not self.receive_frame(viewer, frame):
                    self.record_violation("RECOVERY", f"subscriber {viewer.subscriber} rejected {frame}")

    def check_device_limit(self) -> None:
        """Moves one ticket's devices among its ranked distributors. The last step gives all the same reachability."""
        ranks = range(4)  # The last is the embedded distributor.
        rank_by_device: dict[int, int] = {}  # In the order of admission.
        step_count = 12
        for step in range(step_count):
            reachable = [rank for rank in ranks if rank == ranks[-1] or self.generator.random() < 0.7]
            for device in [*rank_by_device, step]:
                if device != step and device not in rank_by_device:
                    continue
                if step < step_count - 1:
                    reachable = [rank for rank in ranks if rank == ranks[-1] or self.generator.random() < 0.7]
                retained_ranks = reachable[:1] if self.has_rule(Rule.RETURN_TO_BEST) else reachable
                if rank_by_device.get(device) not in retained_ranks:
                    rank_by_device.pop(device, None)
                    rank_by_device[device] = reachable[0]
                    local_devices = [other for other, rank in rank_by_device.items() if rank == reachable[0]]
                    for replaced in local_devices[:-MAX_DEVICE_COUNT]:
                        del rank_by_device[replaced]
        if len(rank_by_device) > MAX_DEVICE_COUNT:
            self.record_violation("DEVICES", f"devices and their distributors: {rank_by_device}")

    def run_history(self) -> Simulation:
        regular_weights: dict[Callable[[], None], int] = {
            self.advance_time: 10,
            self.rotate_generation: 12,
            self.broadcast_frame: 20,
            self.join_viewer: 8,
            self.stop_viewer: 4,
            self.replay_frame: 6,
            self.replay_distributor_messages: 6,
            self.take_snapshots: 2,
            self.remove_subscribers: 1,
            self.start_sender: 1,
        }
        optional_actions: list[Callable[[], None]] = [
            self.crash_senders,
            self.crash_distributor,
            self.start_distributor,
            self.restore_sender,
            self.restore_distributor,
            self.evict_departed,
            self.restart_viewer,
            self.restart_roster_node,
        ]
        actions = [*regular_weights, *optional_actions]
        weights = [*regular_weights.values(), *(self.generator.choice([0, 0, 1, 2]) for _ in optional_actions)]
        for slot in range(DISTRIBUTOR_SLOT_COUNT):
            self.start_distributor(slot)
        self.start_sender()
        # Later, most subscribers are in several feeds, and no claim is exclusive.
        self.restart_viewer()
        for action in self.generator.choices(actions, weights, k=STEP_COUNT):
            self.now_ms += 2
            action()
        self.now_ms += 2
        self.check_recovery()
        self.check_secrecy()
        self.check_device_limit()
        return self


def check_design(seed_count: int) -> bool:
    """Returns whether `seed_count` histories with all rules have no violation."""
    event_counts: Counter[str] = Counter()
    longest_lockout_ms = failure_count = 0
    for seed in range(seed_count):
        simulation = Simulation(seed, None).run_history()
        event_counts += simulation.event_counts
        longest_lockout_ms = max(longest_lockout_ms, simulation.longest_lockout_ms)
        if simulation.violations:
            failure_count += 1
            print(f"seed {seed}: {simulation.violations}")
    print(f"all rules: {failure_count} of {seed_count} histories fail; longest lockout {longest_lockout_ms} ms")
    print("events: " + ", ".join(f"{name} {count}" for name, count in sorted(event_counts.items())))
    return failure_count == 0


def check_omission(rule: Rule, seed_count: int) -> bool:
    """Returns whether one of `seed_count` histories without `rule` violates its property."""
    seeds = [
        seed for seed in range(seed_count) if rule.property_name in Simulation(seed, rule).run_history().violations
    ]
    print(
        f"without {rule.number:>3} {rule.name:<23} {rule.property_name} fails in {len(seeds):>4} of {seed_count},"
        f" first seed {seeds[0] if seeds else None}: {rule.omission}"
    )
    return bool(seeds)


def main() -> int:
    parser = argparse.ArgumentParser(description="Checks the key distributor design and the omission of each rule.")
    parser.add_argument("--seed-count", type=int, default=5_000, help="number of histories with all rules")
    parser.add_argument("--omission-seed-count", type=int, default=2_000, help="histories for each omitted rule")
    parser.add_argument("--omit", choices=[rule.name for rule in Rule], help="rule to omit with --trace-seed")
    parser.add_argument("--trace-seed", type=int, help="print the events and violations of this seed")
    arguments = parser.parse_args()
    if arguments.trace_seed is not None:
        omitted_rule = Rule[arguments.omit] if arguments.omit else None
        violations = Simulation(arguments.trace_seed, omitted_rule, is_tracing=True).run_history().violations
        print(f"violations: {violations}")
        return int(bool(violations))
    if arguments.omit:
        parser.error("--omit requires --trace-seed")
    results = [check_design(arguments.seed_count)]
    results += [check_omission(rule, arguments.omission_seed_count) for rule in Rule]
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
