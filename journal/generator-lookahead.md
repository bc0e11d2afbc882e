# The load generator's CPU time

**Problem.** The busy night needed about 70 cores of load generator, and the goal was 31. **The goal is missed: the changes
below save about a quarter.** The generator now costs 4% more than that of 0.1.0 on the same workload (two pairs).

**Method.** A fortieth of the busy night (1,000 viewers, 75 calls, two relays), with both binaries at the same time on one 8-vCPU
guest. Consecutive runs on one guest differed by up to 40%, and simultaneous ones by about 1%.

## Lookahead

The profile was flat, and its top entries were first touches of a client's state. Each batch woke a client several times:
for the socket, for each 2 ms of jitter, for its timers and for its outbound delay.

A client behind a one-way delay `d` cannot be affected by an unread datagram within `d`, and nothing that it sends is due
within `d`. So it needs a turn only every 1.5 `d`. The turn reads the socket with kernel timestamps, and runs every step up to
`d` ahead at its exact time. No client passes the next fault, and all get a turn at its start and end. A test compares the
datagrams and times of an echo client with and without this, across a pause, a partition and a change of link.

Publishers do not look ahead, because real signals stop them. The simulator does not either, and its digests stayed the same.
A lag of the generator below `d / 2` no longer reaches a client's figures, except through its sends.

| Change, by itself | Generator cores | Kept |
| --- | --- | --- |
| Lookahead | 2.35 to 1.82 (one pair) | Yes |
| One signature check for all merges of a bundle, one allocation less for a frame, and queues that restart at the front of their storage | -2% together (two pairs) | The first two |
| Due sends before turns | -1.5% (one pair) | Yes, since sends have no slack |
| Prefetching the client before the system call | -0.5% | No |
| Fat LTO with one codegen unit | -1% | No |
| 500 instead of 300 viewers in a process, with faster decoding of a bundle's arrays | -12% together | Only the decoding. The lag p99 of `capacity-streams` rose from about 30 to 109 ms |

## Why it is not half

I expected cache misses to be most of the cost, and the lookahead to remove most of them. A viewer on a lightly loaded relay
still has, each second, 24 turns, 100 steps, 186 datagrams, 80 frames and 19 sends, most of them reports and repair requests. In
0.1.0 it got 5 batches a second; now it gets about 25, which buys the lower delay. What remains:

| Part | Share |
| --- | --- |
| System calls: sends with their loopback delivery; reads; polling and sleeping | 17%; 14%; 6% |
| Bundles: decoding, signature, SFrame and the checker's tap | about 22% |
| Link decryption, blocks and erasure decoding | 13% |
| Link emulation, timers and the recorder | The rest, with no function above 2% |

## A real `watch`

One run, all at the same time on a clean link, in ms a second: 3.4 in 0.1.0, 3.0 behind a relay that is forced to 200 ms, and
16.7 behind an idle one, which sends 70 batches a second. **The goal of half is missed.** At 200 ms a third is waiting and waking, a fifth
the signature with its hashes, and 6% the position file. Eleven of its 16 wakeups a second are timers.
