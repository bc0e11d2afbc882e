# A shared queue that counts datagrams

**Finding:** a controller for each link does not protect a queue that many thin links share. One bit of the old backoff had to return.
Figures are simulated.

## Problem

[The controller](controller.md) replaced [the backoff](backoff.md). Behind a limit in datagrams, 200 viewers of a thin stream then
offered 3.2 times the limit. Each link already sent only its lowest layer and could not go lower. Reports, requests and redundancy
grew with the loss, and each of them is a datagram.

## Decision

A link that sees a queue which its own trains do not explain calls the path overloaded, and says so in one bit of its datagrams. Both
ends then send fewer batches, reports and redundant symbols. The offered load in the same run fell to 0.76 of the limit.

## What failed

- **Refusing repair on an overloaded link.** It relieved the shared queue and broke policers, where repair is what delivers the audio.
- **Taking a higher delay for a queue.** A longer route, with or without jitter, then withheld video. The route's minimum delay is
  tracked apart from the queue.

## The sweeps of shared bottlenecks

Four sweeps that had passed with the backoff failed without it. Five changes followed, each tried on the sweeps' 20 seeds.

| Change | Effect |
| --- | --- |
| Repair keeps its margin behind a queue | Delay p99 under 2 s on at least 18 seeds instead of 17 |
| A step down clears the debt of repair credit | A short queue violates P5 on 3 seeds instead of 8 |
| The budget falls after 250 ms plus half the queue delay, not after 1 s | With the next change, a short queue on none |
| Feeds start without video while the budget is congested | Viewers that fail over no longer add their video backlog to the overload |
| The budget grows with the number of links | After a relay failure, at least 18 seeds deliver 90% instead of 11 |

No gain came from skipping a decrease while the queue drains, from stepping down when repair is refused, or from more redundancy. Faster
growth of the budget made two sweeps worse.

The share of the queue delay was chosen on those same seeds. With the whole delay, calls had a gap of over 3 s on two of them, so the margin is thin.
