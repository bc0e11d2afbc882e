# Floods

Under which floods do playing viewers keep 99.9% delivery and a p99 delay under 500 ms, and what breaks above?

## Method

`crates/client/benches/flood.rs` plays about 1.2 Mbit/s to 200 viewers through one relay thread on clean loopback links,
and floods for 10 s from 16 loopback addresses. One more viewer starts halfway; "Join" is its time to a frame.

```sh
cargo bench -p blindrelay-client --bench flood -- relay-links 5000
```

The machine is an idle 32-vCPU AMD EPYC guest with `net.core.rmem_max` at 4 MiB. Each row is one run unless it lists
several. A is commit `2c0f52c`; B is `6a19080`, with the fix below and unrelated changes. Everything shares one process,
so memory was not measured for each node. `crates/client/tests/sdk/flood` tests the same floods at low rates.

## Results

| Flood | Commit | Per second | Delivered % | p99, ms | Join, ms |
| --- | --- | --- | --- | --- | --- |
| None | A | 0 | 100 | 203 | 87 |
| Junk datagrams to the relay | A | 500,000 | 100 | 205 | 90 |
| | A | 1,000,000 | 100 | 256 | 98 |
| | B | **1,500,000** | 100 | 367 | 96 |
| | A | 2,000,000 | 99.24 | 987 | 644 |
| Junk datagrams to the publisher | A | 500,000 | 100 | 203 | 84 |
| | A | 1,000,000 | 100 | 207 | 92 |
| | A | **2,000,000** | 100 | 207 | 227 |
| Link handshakes to the relay | A | **2,000** | 100 | 206 | 92 |
| | A | 5,000 | 100 | 218 | 1,848 |
| | B | 5,000 (4 runs) | 100 in all | 640, 328, 256, 1,019 | 1,438, 104, 118, 1,115 |
| | B | 7,500 | 100 | 1,052 | 723 |
| | A | 10,000 | 100 | 503 | 4,398 |
| | B | 10,000 | 96.46 | 1,335 | 3,888 |
| | A | 20,000 | 89.76 | 1,302 | 5,759 |
| | B | 20,000 | 87.47 | 1,630 | 1,567 |
| | A | 50,000 | 76.35 | 2,586 | 5,786 |
| Link handshakes to the publisher | A | **50,000** | 100 | 204 | 89 |
| End-to-end handshakes, 10,000 tickets | B | **12,000** | 100 | 270 | 92 |
| | B | 32,000 | 100 | 550 | 11,457 |

Bold marks the highest rate at which every run held. The direct floods of the publisher held at the highest rates tried.

## What breaks

- **Junk.** A relay thread reads about 850,000 datagrams a second. Beyond that the kernel drops from the socket's
  buffer, the publisher's media included, and repair turns the loss into delay.
- **Link handshakes.** These are the cheapest way to hurt viewers. An unanswered initiator sends about 60 datagrams, so
  5,000 attempts a second are about 200,000 initiations a second, each of which costs two HMACs to reject. At that rate
  the socket's buffer starts to overflow, and runs differ widely. B looks worse than A here; the cause was not found,
  but the comparison below shows that it is not the fix. A cheaper rejection has not been tried.
- **End-to-end handshakes.** The publisher reaches its limits of 131,072 unconfirmed sessions and 65,536 pending
  handshakes, and newcomers wait until sessions expire. A ticket holds at most 16 unconfirmed sessions, so filling the
  table takes 8,192 valid tickets.

## A defect: a few addresses took the whole handshake budget

A worker accepts 2,000 handshakes a second and an address 400, so five addresses could leave nothing for newcomers. Now
each address gets 2,000 / 256 a second while the worker's token bucket is over three quarters used. Alternating runs of
the commit before the fix and the fix, at 5,000 attempts a second:

| | Delivered % | p99, ms | Join, ms |
| --- | --- | --- | --- |
| Before | 100, 100, 99.24 | 579, 499, 1,305 | 3,507, 1,748, 5,754 |
| After | 100, 100, 100 | 328, 256, 1,019 | 104, 118, 1,115 |

The join times overstate the fix: before it, and in A, the viewers shared an address with one flood source. The unit
test in `responder.rs` isolates it, and fails without it. A newcomer that shares one of the 256 address buckets with a
flooding address still competes with it, and a flood from hundreds of addresses covers most buckets.

## A mistake

The first end-to-end runs, on A, sent 50 messages a second on each link, and the relay's limit of 20 dropped about half.
They held at every rate, with up to 14,932 handshakes answered a second (p99 219 ms). The table has the corrected runs.
