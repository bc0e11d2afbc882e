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

## Open

The sweeps of shared bottlenecks had been tuned with the backoff, and several passed on fewer seeds when it was removed. The worst was a
relay failure at a datagram limit, which met its bound on delivered frames on 13 of 20 seeds.
