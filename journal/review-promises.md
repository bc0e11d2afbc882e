# Independent check of the promises

The checker is a language model that did not write the code. This is not an outside security audit. It read the
requirements, the README and `docs/`, listed what they promise, and compared that with what clients sent and received.
All runs were on one shared, busy machine, over loopback or in the simulator.

## What is promised

| Source | Promise | Result |
| --- | --- | --- |
| P1 | No plaintext or frame key in a relay's memory, disk or traffic | Held |
| P2 | No key and nonce pair twice, across crashes and two live publishers | Held |
| P3 | Lockout within 3 s of a confirmed removal; a pause, never a fallback | Held; slowest 2.2 s |
| P4 | Each frame at most once, in order, unaltered and fresh | Held; finding 1 went around freshness |
| P5 | 99% decoded at 20% loss; joins and resumptions within 3 s | Findings 2 to 4 and 7 |
| Architecture | A confirmed removal survives crashes and an old or empty disk | Held |
| Architecture | Publishers and calls keep links to two relays | Finding 2 |
| Operations | A removed ticket stays void after a publisher restart, a readmission and a roster replacement | Held |
| Operations | An expired ticket, a revoked administrator, publisher or invite, a fourth device and a second publisher each end the session | Held |
| Operations | Exit codes 4, 5 and 7; a drain exits with 0 within 5 s | Held |
| Operations | Files have mode 0600 | Finding 5 |
| Operations | Nodes' logs and files hold no subscriber names | Held |
| Threat model | Only the two parties get a call's media, and both see one safety code | Finding 1 |
| Protocol | Datagrams of at most 1,200 B, and at most three times the bytes back to an unvalidated address | Held |

Not checked here: performance figures, the table limits, spreadsheet input, the joiner's 5 s window, real power loss, and
separate machines.

## Method

**Black box.** A harness outside the repository shares no code with the product or its testbed. It starts 4 relays and 3
roster nodes from the released command, each behind a UDP proxy. The proxy drops 10, 15 or 20% in each direction, adds
20 ms, and follows 4% of the datagrams with a copy: altered, truncated, up to 11 s late, or from another address. Frames
go through `publish`, `watch` and `call` on standard input and output. A run takes about 100 s, with about 25 viewers at a
time, 150 in all, and three calls.

A seed orders 18 phases. They kill one, most or all relays, suspend and drain one, and kill, suspend, supersede, revoke
and partition the publisher. They leave a removal on one roster disk while a second is stale or empty, replace a roster
node, and readmit, expire and overuse tickets. Viewers and callers are suspended beyond their freshness windows meanwhile.

- Every payload ends in zeros, so its ciphertext in a relay's memory dump reveals the keystream. One keystream under two
  different frames violates P2. The proxy also compares link counters.
- For P1, every 16 bytes of a dump are tried as an AES key on sampled keystreams. That needs no hook in the product.
  The same search must find keys and the plaintext marker in clients.
- P3 is judged by the frames that a removed viewer's unmodified command outputs. Only the testbed's attacker keeps and
  pools keys, so that part of P3 was reviewed and rerun, not rebuilt.
- P5 counts all frames sent outside faults, which is stricter than the frames that arrive.

The harness was run against six of the defects in `crates/testbed/tests/defects.toml`, at least one for each of P1 to P4.
It first missed `no_generation_expiry`, because it stopped writing frames when the publisher reported a pause. It now
catches all six.

**Simulator.** The built-in random schedules rarely judge P5's times, because most contain an exempt fault. New schedules
hold only faults that P5 covers, with joins and a removal around each: three or six in a row, on 2 to 45 relays and up to
6 zones. A matrix of 180 single events missed finding 2, which needs two faults in a row.

## Findings

1. **A listener sent its earlier input to the next caller.** `call listen --input -` held standard input back while no
   call was connected. Of the first 133 frames that a second source received, 121 were captured before it dialed, and
   that backlog starts where the previous call ended. A publisher likewise sealed the backlog of a pause as fresh.
   Fixed: input waits only for the first connection of a publisher or a source.
2. **The standby relay was lost after a brief silence of the first.** The selector opens a second link to a silent relay,
   in case it restarted. When the relay answered again, those two links counted as the best two, and the standby was
   closed for good. A later hostile ingest relay then stopped the broadcast for all of its 6 s. Fixed: one link counts
   for each relay. That case now resumes in 0.5 s.
3. **Joins during one relay's failure took 3.0 to 3.3 s** in 10 of 200 schedules. Handshakes were retried at 0.7, 1.6 and
   2.7 s, and the failover and the return to the old parent could each lose one. Fixed: retries at 0.7, 1.4 and 2.1 s.
   None of those 200 fails now.
4. **Two relays that altered frames for 0.4 s cost 3.2 s**, since both were avoided for 3 s with nothing else to use.
   Fixed: the delay drops to 0.5 s when no link is healthy. That case now takes 0.85 s.
5. **`roster.redb` had mode 0644.** Fixed.
6. **The testbed's P5 verdict was too lenient.** One slow or lossy link profile, even an unused one, exempted every viewer,
   and any fault of a caller or a single roster node exempted every time. It is now judged for each profile, and those faults
   no longer exempt. The other definitions match the scenario format.
7. **The threat model promised more availability than the product has.** It said that one honest, reachable relay suffices.
   These cases are not fixed, and are now listed there:

   | Case, in the simulator | Effect |
   | --- | --- |
   | The ingest relay forwards frames but withholds key updates and signals for 20 s | No viewer plays until it stops |
   | Another relay does the same | Its viewers move after about 4 s |
   | Both relays of a publisher, or of a call, alter frames for 7 s | Nothing arrives until they stop |
   | Both relays of a publisher lose the other relays for 7 s | 3.5 s with 4 relays; up to the whole fault with more |
   | The best 6 of 12 relays, or 11 of 12, stop together | 3.1 to 3.5 s |
   | 7 of 8 relays stop, including all six of a ticket | The joiner waits for a restart |

   The first matters most, because one relay suffices. A relay would have to notice frames of a generation whose update
   it lacks, and treat its parent as stalled.

Findings 1 to 6 each have a test.

## After the fixes

| Black-box seed | Loss | Accepted frames checked | Slowest lockout | Slowest join | Slowest resumption | Frames missing outside faults |
| --- | --- | --- | --- | --- | --- | --- |
| 15 | 20% | 140,270 | 2.16 s | 1.54 s | 1.10 s | 0 of 13,668 |
| 16 | 15% | 148,579 | 2.15 s | 1.48 s | 0.83 s | 0 of 21,199 |
| 17 | 10% | 146,127 | 2.11 s | 1.49 s | 0.89 s | 0 of 21,271 |

Every promise held in these three runs. Seeds 15 and 16 failed once before, through the harness: its shell exited while
clients were suspended, which sent them SIGHUP. Joins that overlap a relay fault are timed only in the simulator.

Also without a violation: 572 schedules of consecutive single relay faults, 550 built-in random schedules on new seeds, two
of the new schedules in `bench` with 40 viewers, and `relay-faults`, `key-faults` and `harsh-links` in `sim` with 100
viewers and a new seed. Of 120 schedules in which several relays fail together, 16 missed 3 s before the fixes, and 10 after
the fixes for findings 2 and 4. Those are the cases of finding 7.

## Second check, at 91e85b3

Another language model, which did not write the code either, repeated the black-box method on new seeds. It added an idle
publisher (with a removal, a restart or a relay kill), a 14 s pause without the roster, a longer route, jitter, bursts, 30% loss,
a narrow uplink, a suspended `udp://` sender, and SIGKILL during a roster node's first start. "Before" is the first check's binary.

| Runs | Result |
| --- | --- |
| 7 black-box runs, 950,000 accepted frames | P1 to P4 held; slowest lockout 2.19 s, join 2.33 s, resumption 1.03 s. Two runs showed finding 9 |
| Idle or paused publisher, 8 cases | All viewers played within 0.6 s of its return |
| 120 kills during the first start | Every node restarted; 69 left a temporary file |
| `bench`: 500 viewers, 60 calls, 20% loss, 5 faults | Passed; slowest join and resumption 1.5 s |
| `sim`: 240 new schedules and 200 random ones | No promise violated. One schedule delivered 98.99% against this check's own 99%, losing frames that were in flight when viewers were cut off; that is now a note |
| `sim`: 34 link cases | No video omitted at 20 or 25% loss, in bursts, or after 0.5 s pauses and partitions. Up to 0.5% of frames missing at 30% loss or with 100 ms outages. Findings 8 and 9 |

Not exercised: a relay busy enough to lengthen call bundles, replayed heartbeats, and collisions in the roster's digest.
None of the findings below was fixed by this check.

8. **Joins miss 3 s under heavy jitter.** At 1.2 Mbit/s, 20% loss and a 150 ms round trip, 11 of 14 simulated runs with 80 ms of
   jitter had such a join, and all 14 with 100 ms (slowest 11.1 s); none did with 60 ms. `bench` showed 5.9 to 6.7 s in 3 of 7
   runs. It happened before too, and happens without loss. Jitter spreads a packet train, the link counts as too slow, and the
   joiner's video is omitted. Ignoring that verdict for a joiner's first 3 s left 3 of those 28 runs; ignoring spread trains left none.
9. **A longer route counts as congestion.** When the round trip rose from 40 to 180 ms with 10 ms of jitter and 20% loss, viewers got
   70 and 80% of the video over 12 s, against 100% before. Omitted frames do not arrive, so the testbed's P5 verdict holds.
   The likely cause is that the added delay counts as a standing queue, which lowers the loss threshold to 30%.
10. **A suspended sender seals its `udp://` backlog as fresh.** Viewers got frames 13.9 s after capture, and a listener after 4.1 s.
    Fixed later: the capture time was the end of the wait on the socket, and is now the last read that found it empty.
11. **The P5 verdict can pass a viewer that decodes nothing.** Arrivals count only from the first accepted frame. A build whose viewers
    discard every frame passed a scenario with a publisher kill, which exempts the joins' times, with P5 not examined.
12. **Some exemptions of the decoded share are too wide.** A build that discards 2.5% of frames fails without faults, with a publisher
    kill and with one altering relay. It passes after 0.1 s of 30% loss on one caller's or viewer's link, after 0.1 s of replay, and with
    `delay`. `delay` needs no exemption, because the record already omits stale arrivals: the real build decodes 100.00%. The others
    have a valid reason (99.4% with replay, 92 to 96% with no honest relay), but cover the whole run and the times as well.

**More generators for `large-keyframes`** leave the test as strict: its workload and limits are unchanged. With 2 generators,
which lagged by up to 671 ms, a join took 5.6 s. With 9, which lagged by up to 44 ms, the slowest took 1.1 s, as in the simulator.
The failure did show that a receiver which stalls can miss 3 s, probably as in finding 8; no scenario covers that now.

**Findings 11 and 12 are fixed in the verdict.** A profile on which no viewer ever plays violates P5, `delay` and call parties' links
exempt nothing, and the other faults exempt the decoded share only until 3 s after their end (the times still for the whole run).
Two new defects, which discard every frame and one in 40, passed the old verdict and fail this one. Of random seeds 0 to 1999, two
fail both verdicts and are open: 797 (a 7.2 s join while 2 of 3 relays forge) and 1764 (98.07% decoded with an 11 s pause of all relays).

## Repetition at 19db4a7

The audit's script ran unchanged on `19db4a7`. P1 to P5 held with real processes, and no video was omitted without congestion.
Two simulated cases failed. At 100 ms of jitter one of 14 runs had a join of 3.5 s, where all 14 failed before; at 80 ms none did.
Random seed 300132 decoded 96.9% in steady time. Its losses are in the seconds around relays that withhold and replay frames, so
the narrower exemption probably counts frames that were on their way when such a fault began. The verdict was left strict.

## Third check

Another model wrote a new checker, and ran nine clusters of real processes through 351 faults at `aad08d2`. It detected all 21 mutations
of its records, and six builds with a defect. P1 to P5 held. Two of 2,300 random simulated schedules decoded under 99%, and both are
[fixed](random-schedules.md). Consecutive [stalls of a viewer](stalls.md#left-open) cost it video.

Its script ran unchanged on `a969970`, after the last fix, with a new seed, and passed: 117 faults, 795,812 frames, 1,022 joins and 48 removals
with real processes, 6 generated `bench` schedules and 480 simulated ones. With real processes the slowest lockout took 2.40 s, the slowest
join 0.86 s and the slowest resumption 1.26 s. Its checks of P1 and P2 sample memory, so they could miss a single frame.

Two other models accepted the exclusion of an incarnation's stale first frames from the decoded share. The share's freshness check dates a frame
by its capture and not its sealing, so after a sender's pause it can exclude a frame that is up to 0.5 s inside the window.

## Fourth check, of protocol version 2

A model that did not write the code recorded real `publish`, `watch` and `call` processes without the testbed, on one busy machine.
Each of 6 relays, 3 roster nodes and the clients had a network namespace. Client links had 15 or 20% kernel loss in each direction,
a 60 ms round trip and a token bucket of 6 Mbit/s (10 for the publisher). Frames were numbered, marked and timestamped, with a
keyframe every 2 s. The checks found all 27 violations that were added to the records, and the marker in clients' memory.

One deployment met 19 faults. Relays, the ingest relay, roster nodes and the publisher were killed, paused and cut off, 8 subscribers
were removed, and viewers were restarted. In another, each of three sites in turn lost 50%, was limited to 4 Mbit/s a node, and
was cut from the other sites, for 10 s each. A further model repeated the unchanged script at `6be55d9` on a quiet machine, once for the
19 faults and three times for the sites. The other columns have one run each.

| | Bound | `c12113e` | `ae347d2` | `6be55d9` |
| --- | --- | --- | --- | --- |
| Markers in nodes' memory, files and traffic | 0 | 0 | 0 | 0 |
| Last frame of a removed subscriber | 3 s | 2.34 s | 2.35 s | 2.34 s |
| Duplicate, reordered or altered frames | 0 | 41, after viewers' restarts | 0 of 230,316 | 0 of 521,156 |
| 19 faults: slowest join, longest gap | 3 s | 1.09 s, 2.35 s | 1.28 s, 1.28 s | 0.83 s, 1.34 s |
| 19 faults: the worst viewer's share of frames | 99% | 99.97% | 99.94% | 99.91% |
| Sites: longest time without any frame | 3 s | **3.21 s** | **3.30 s** | 2.65, 2.29, **3.50 s** |
| Sites: longest time without video | 3 s | **16.7 s** | **11.8 s** | **4.4**, 2.9, **7.5 s** |
| Sites: pairs of a client and a fault without whole media after 4 s | 0 of 126 | **24** | **21** | **21, 12, 11** |

P1, P3 and P4 held at `6be55d9`, and so did P5 under the 19 faults. **A degraded site still misses its targets, and once missed P5's 3 s.**
Video returns sooner than before. The count of misses varies too widely to show a gain: earlier commits had single runs with 3 to 6.

| Fault | Misses in the three runs | What the records show |
| --- | --- | --- |
| 4 Mbit/s | 30 | Viewers and call parties lose frames, at worst until the fault ends. The viewer with the gap of 3.50 s reported an absent publisher, while others played, and never failed over. The cause was not traced |
| Cut | 13, all in the first run | Two losses of 0.1 to 0.4 s, 5 and 8 s into a cut, of the same frames at several viewers. Each coincides with a fall of the publisher's estimate of its uplink, from about 6 to under 2 Mbit/s. The likely cause is that the uplink then carries two copies |
| 50% loss | 1 | |

Two more runs with a publisher's uplink of 50 Mbit/s had 5 and 1 misses, all at 4 Mbit/s, and gaps of at most 2.42 s. That suggests that the
uplink contributes. It does not confirm the cause of the losses in a cut, which two runs at 10 Mbit/s did not have either.

All 35 scripts that each reproduce a fault of `c12113e` with real commands in network namespaces passed at `6be55d9`, in one run.

In the simulator, a call whose two relays both alter its bundles is still silent until the fault ends, as in finding 7. With one such relay it
resumed within 1.1 s, and so did a broadcast with two (three seeds each, at `13ad1f9`).

Not checked: P2, frame keys in memory, hostile relays with real processes, a modified client that keeps its keys, the web player and
separate machines.
