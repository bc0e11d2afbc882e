# Review of structure

The reviewer is a language model that did not write the code. It followed a frame from `send_frame` through the fan-out,
link and relay to `ViewerNode`, and a removal from the command through the roster's clients to the sender's eviction. It
did not read the roster's replication protocol or the key tree. It also made the two fixes below, which nobody else has
reviewed.

## Backpressure

`send_frame` accepted everything. Of 200 MB piped into `publish`, a viewer received a sixth, because the sender's cache
overflowed. Now the SDK delays sealing while the relay link needs more than 0.5 s for what it has, and `close` waits up to
1 s for that backlog. An unhealthy link has no backlog, so nothing waits for an absent relay.

The first attempt counted only finished bundles, and its tests failed. The open bundle grew to 512 KiB, which a link of
1.6 Mbit/s cannot send within the media deadline. It now counts fivefold, which keeps it near 100 ms of the link's rate.

On loopback with two relays and a test build, three concurrent runs each piped 4,000 data frames of 50,000 bytes in 8.3 s,
and each viewer received all 4,000. A receiver with a slower link than the sender's still loses frames.

## Drains that took 4 s

| Cause | Fix |
| --- | --- |
| The second-ranked relay's only parent is the root, so it never left a draining root | A child that supplies the stream, or whose stream has no source, does not delay the drain |
| A publisher or call party closed the link only once it had two others, which two relays cannot provide | With one healthy link, it closes the draining one after 1 s |
| A worker kept an unused stream, and its link to a sibling, for 2 s | Not while draining |

The counter `drain_timeout` shows a drain that reached its limit. The new tests fail with the first fix, the second fix or
backpressure disabled; the third fix has no test of its own. A peer that vanished still delays a drain.

## Structure

Both paths run in one direction through the crates, and match `docs/architecture.md`.

| Finding | Change |
| --- | --- |
| The load generator had its own copy of the SDK's thread pool | Both use `blindrelay_net::JobPool` |
| `endpoint.rs` held the link table, the events and demultiplexing in 555 lines | Three files. The longest source file has about 510 lines |
| Four public functions, a rounding switch, a parameter and a workspace dependency were unused | Removed |
| Nothing kept clocks, sockets and system entropy out of protocol logic | `clippy.toml`; each of four planted uses failed the lint |
| `for_each` on options, and `map` for its side effect | `if let` |
| Unnamed factors in the rate estimator, feed and link | Constants with the same values. Smoothing weights remain literals |
| Metaphors: `Director`, `Station`, `Accomplice`, `Fate`, life, fruitless, lapsed, thin | `FaultScheduler`, `EmulatedHost`, `Colluder`, `Outcome`, instance, unproven, unauthorized, slow |

## Left as it is

- A search for repeated lines gave 54 pairs. One is identical text, a forwarding `impl Node`. The others match only by
  shape, mostly lists of constants and fields.
- The command already takes its synthetic media from the testbed.
- The tests of `transport`, `e2ee` and `roster` each have a virtual-time loop. They model different things (one link,
  signals without a transport, machines with disks), and the simulator's crate depends on all three.
- `Selector::advance` is the hardest function on either path, and `CallNode` has both roles behind `is_source`. Splitting
  them risks changes to failover.
- Hash-map iteration is not linted.
- Many methods are a bare verb whose receiver is the noun, such as `seal` and `advance`, as is usual in Rust.
- No hand-written code on these paths was found that a maintained library would replace.

## Second review

Another language model followed both paths again, and found that they still run in one direction. `Impaired` now
implements `AsMut`, which removes the roster example's forwarding `impl Node`. The other identical pair, the SDK's `Driven`
implementations for publishers and calls, only forwards. These remain:

- The publisher and the relay each have a 10 s cache of key updates, with the same retention and replay logic. The
  publisher's takes about six lines, fewer than a shared type would add. That judgment was wrong: a later fix reached only
  the relay's copy. Both now use `UpdateCache` ([key-distribution.md](key-distribution.md#retention-of-key-updates)).
- A publisher holds three copies of `Trust`, and a new manifest travels in both directions between its uplink and its
  roster watcher. Either may receive one first, and one copy would have to be passed into every call of both.
- `ViewerNode` decodes each bundle again after `BroadcastReceiver` has decoded it.
- The call's `finish_bundle` takes a time that it does not use.

## Third review, before 0.2.0

A language model that wrote none of the code read `ViewerNode`, `CallNode`, `RelaySelector`, the relay's admission and the
publisher's handling of removals, and searched the whole workspace with scripts. It did not read the congestion controller.

### Tuning parameters

The count is that of top-level `const` items outside tests, at `57df22e`. It includes a few plain size limits, and no inline
literals. The figures of 0.1.0 come from an earlier review, whose grouping of files was similar but not the same.

| Area | 0.1.0 | Now | Where |
| --- | --- | --- | --- |
| Congestion and overload | 103 | 165 | `transport/congestion` 102, `session/fanout` and link roles 21, the relay's capacity 30, senders 12 |
| Failover | 43 | 107 | Selector and monitors 45, `proto/timeouts.rs` 25 (most derived from four), relay sources 5, clients 32 |
| Link timers and repair | 28 | 71 | `transport/link`, `transport/flow` |

**Replacing six controllers with one did not reduce the number of parameters.** It gave each a single owner, and the product now
also handles renditions, policers, path MTUs, load balancing and comparisons of relays. Which of the new constants a test needs was
not measured. Disabling them one at a time against the seed sweeps is the next step.

### Changes

| Finding | Change |
| --- | --- |
| Modules imported each other in five groups, in `proto`, `session`, `cli` and `testbed` | The shared items moved to modules of their own, or to the importing side |
| Twelve types in the SDK's signatures could not be named with that crate alone | `low_level` exports their crates, and `crates/sdk-check` compiles the examples with an application's dependencies |
| Three dependencies were unused, or used only by tests | Removed or moved |
| Goodbye, newcomer, vanish, surge, owed | Leave signal, new client, and the like |
| The protocol page held two versions of its message table, with a merge's conflict markers | One table, checked against `Message` |

### Left as it is

- A search for six repeated lines gave 96 pairs. Two are identical text: a signature that both cryptographic backends share, and
  the variants that `CallEvent` passes on from `e2ee`. The others match only by shape, mostly lists of constants.
- Five files have 520 to 590 lines: the viewer, the call, the relay's node, and both halves of the selector.
- Failover is still the hardest path. One selector decides, but nine files in the clients and the relay report to it.
- `ViewerNode` still decodes each bundle a second time.
