# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code
of its time, and its figures are not updated. The [docs](../README.md#documentation) describe today's product.

## Keys and admission

| Entry | Subject |
| --- | --- |
| [key-distribution](key-distribution.md) | A key tree, and one signature for a bundle |
| [admission-credit](admission-credit.md) | How a crowd joins through a narrow publisher uplink |
| [lapsed-keys](lapsed-keys.md) | When a key may be used, also after a restored snapshot |
| [clock-rates](clock-rates.md) | The freshness window when clocks run fast or slow |
| [publisher-uplink](publisher-uplink.md) | The bundle interval and the renditions on the publisher's link |

## Roster and administration

| Entry | Subject |
| --- | --- |
| [roster](roster.md) | Max-registers without a leader, as of format version 1 |
| [roster-history](roster-history.md) | Why a publisher's start does not depend on earlier removals |
| [roster-data-loss](roster-data-loss.md) | Detecting lost databases |
| [power-loss](power-loss.md) | The roster under power loss on separate machines |
| [manifests](manifests.md) | Forks, distribution and bootstrap names |
| [subscriber-lists](subscriber-lists.md) | Why the roster decides, and how local lists are written |
| [invite-revocation](invite-revocation.md) | Why a revoked invite is a file of its own |
| [cli](cli.md) | The commands and their files |

## Links, congestion and failover

| Entry | Subject |
| --- | --- |
| [call-handshake](call-handshake.md) | Version 2 of the call handshake |
| [call-paths](call-paths.md) | How a call finds and leaves relays, and its repair |
| [call-setup-tail](call-setup-tail.md) | Zones for calls, and why setups took 10 s |
| [transport](transport.md) | Why links are not QUIC |
| [repair-schemes](repair-schemes.md) | Retransmission, block coding or a sliding window |
| [erasure-library](erasure-library.md) | The choice of erasure code |
| [forwarding](forwarding.md) | Forwarding before or after decoding |
| [send-interval](send-interval.md) | Send interval and block length |
| [congestion](congestion.md) | The first design for shared queues; replaced |
| [backoff](backoff.md) | The second design for shared queues; replaced |
| [controller](controller.md) | One congestion controller that fits a token bucket |
| [overload](overload.md) | A shared queue that counts datagrams |
| [shared-queues](shared-queues.md) | Finding a shared queue in time |
| [joins](joins.md) | Joins on bad links, and the cost of repair |
| [relay-selection](relay-selection.md) | Leaving a bad relay by comparing it with another |
| [zones](zones.md) | Keeping a failover from filling the link between zones |
| [stalls](stalls.md) | Stalled processes on a saturated link |

## Speed and scale

| Entry | Subject |
| --- | --- |
| [baseline](baseline.md) | The first end-to-end figures |
| [call-capacity](call-capacity.md) | Calls on one relay thread |
| [relay-cost](relay-cost.md) | A relay's CPU time for each viewer |
| [relay-speed](relay-speed.md) | What one relay thread holds, and why it collapsed |
| [bundle-layers](bundle-layers.md) | Layers, and one signature for a batch |
| [send-path](send-path.md) | `sendmmsg` with GSO against io_uring |
| [udp-io](udp-io.md) | The socket layer and the event loop |
| [client-cpu](client-cpu.md) | The CPU time of `publish`, `watch` and `call` |
| [generator-lookahead](generator-lookahead.md) | What the load generator costs, and clients that run ahead of the clock |
| [small-streams](small-streams.md) | Why 1,000 small streams collapsed, and batch verification |
| [scale](scale.md) | The runs across machines, and each bottleneck |
| [million-listeners](million-listeners.md) | 200,000 viewers at full rate and a million listeners, and their bottlenecks |
| [measured-commits](measured-commits.md) | The commit behind each current figure |
| [release-figures](release-figures.md) | The figures of 0.1.0 that were not measured again |
| [floods](floods.md) | Which floods viewers survive |

## Media and hosts

| Entry | Subject |
| --- | --- |
| [mpeg-ts](mpeg-ts.md) | MPEG-TS as audio and video frames |
| [browser](browser.md) | The gateway, the web player and the TCP fallback |
| [gateway-speed](gateway-speed.md) | The gateway's cost, and its own event loop for WebTransport |
| [call-renditions](call-renditions.md) | How a call finds its way back to a higher rendition |
| [udp-input](udp-input.md) | Bursts of UDP input |
| [reply-addresses](reply-addresses.md) | Replies on hosts with several addresses |

## Testing

| Entry | Subject |
| --- | --- |
| [checker](checker.md) | The promise checker and the simulator |
| [honest-verdict](honest-verdict.md) | Judging P5 for each client |
| [load-generator](load-generator.md) | Emulating 46,000 clients |
| [random-schedules](random-schedules.md) | P5 misses in random fault schedules |
| [fuzzing](fuzzing.md) | The fuzz targets and their results |

## Reviews

Language models wrote these reviews. None is an outside audit.

| Entry | Subject |
| --- | --- |
| [review-promises](review-promises.md) | The promises against recorded runs |
| [review-cryptography](review-cryptography.md) | The cryptography |
| [review-cryptography-2](review-cryptography-2.md) | The cryptography, parsers and tests of version 2 |
| [review-cryptography-3](review-cryptography-3.md) | Clock rates, batched signatures, call probes, the gateway's loop and the changed tests |
| [review-assumptions](review-assumptions.md) | The code against the documentation of its dependencies |
| [review-structure](review-structure.md) | Structure, and the number of tuning parameters |
| [review-new-user](review-new-user.md) | The README and the quick start, as a new user |
