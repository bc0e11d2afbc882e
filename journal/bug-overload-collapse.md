# An overloaded cluster collapsed and stayed down

A model developer found it with `busy-night-dense` on 12 machines. A model tester repeated it on one, with four of those zones in network
namespaces behind links of 500 Mbit/s: about 11,500 of 13,300 viewers played, and then 4,000 to 5,000 until the end. One relay thread with
10,000 viewers and 250 calls shows it too. The profile of a collapsed relay has no function above 8%, because the time goes to ordinary
work that feedback multiplies.

## Causes and fixes

| Feedback | Fix |
| --- | --- |
| A refusal cost a handshake, so most initiations were dropped, and repeated in up to four copies | A full worker answers a viewer's initiation with 22 bytes, without any public-key operation, at most 30,000 times a second. A busy one runs viewers' handshakes in proportion to its free slots |
| A refused viewer tried again at once | After one refusal it sends single copies. After a few it starts one to five handshakes a second over all relays, and reports that they are full. Without any answer it sends about half as much after 6 s |
| The learned viewer limit ended as soon as the thread had caught up, and the crowd then overloaded it again | While viewers are refused, the limit follows the measured headroom (`capacity/headroom.rs`) |
| Joins were left out of the utilization, so each justified the next: a thread at 99% went from 2,600 to 3,800 viewers | A thread that has been behind for 640 ms sets its limit whatever the cause |
| Shedding began after 3 s without idle time. By then every viewer was late, and late viewers cost more | A full thread sheds after 640 ms, or after 2 s above 92%, and twice as fast if saturation lasts |
| Waiting viewers took free slots in any zone, so the audience drifted onto the links between zones | An initiation states that its viewer prefers another zone. A worker refuses those while its own zone's viewers wait |
| Receiving had half of a busy turn, which calls can exceed. They queued at the socket, pinged, and moved to other relays, which then saturated too. A saturated worker also refused them | With calls and unread datagrams, broadcasts advance in one turn of four. Calls are admitted while there are viewers to shed |

The last two rows are inferred from counters and per-update traces of the zoned runs.

## Results

Single runs on a shared 32-core machine. "Before" has the AEGIS link cipher, and every other real run has AES-GCM-SIV, which takes over a quarter
of a relay's working time. The viewer counts of the two are therefore not comparable, and other load on the host changed them too.

| Run | Viewers playing | Call audio |
| --- | --- | --- |
| One thread, 10,000 viewers, half of its CPU taken for 3 s. Before | 7,570 at the peak, then about 3,000 with a delay p99 of 3 s until the load fell | 97.2% |
| The same with all fixes | 2,100 before the disturbance, and 1,800 to 2,000 from 10 s after it, with a delay p99 of mostly 0.4 s. Ten seconds after the audience fell to 1,140, 1,132 played | 99.995% |
| Four zones, 20,000 viewers, without the last two rows | 7,750, then 1,300 to 3,900 | 96.5% |
| The same without the priority of input and the shedding at 640 ms; the machine was 40% busy at the start | 8,200 while few calls had begun, then 4,390 to 4,510 from second 42 until the load fell at 80 | 100% |
| That build with 13,300 viewers on an idle machine | 5,400 to 6,100 for a minute. It saturated twice, at 24 s and 114 s, and calls changed their path 17,800 times. It recovered from the first; the run ended in the second | 99.0% |
| Two threads, 6,000 viewers and 440 calls, with overloaded generators: that build, and all fixes | 3,700 to 5,300, and 3,400 to 4,000 | 96.4%, and 99.94% |
| Simulated, 1,500 viewers and then 300: before, and with all fixes | 332 and then at most 64; 530 and then all within 5 s | 100% in both |

The four zones have not been run with all fixes. **The target of 8,000 playing viewers there, 70% of the old peak, is missed.** The threads work
85% of the time with 4,400 to 6,100. The slower cipher, the headroom and the refusals all contribute, and their shares were not measured separately.

## What failed

- **A backoff after refusals alone.** Relays dropped 14 initiations for each one that they refused.
- **A target utilization of 84%.** Viewers get in between two keyframes, so the mean rose to 90%.
- **Keeping the learned limit beside the headroom.** It followed the count down during shedding, and then delayed the return.
- **Slower retries in every long search.** That included searches during a publisher's pause, which relays answer, and failed a simulator test.

## Cost

- The protocol has a new packet type and one more byte in an initiation. A capacity refusal is not authenticated. Forging one needs the
  initiation, and a response within 600 ms still wins.
- A full thread works about 85% of the time instead of nearly all of it, and closes some viewers that it could have served late.
- A waiting viewer needs about 3 s to find the only relay with room, or 200 ms for each relay if there are more than 15 (computed).
- In a full cluster, the viewers of a dead zone wait behind those of the other zones.

Reading an initiation always costs something, so the share of a thread that a crowd takes still grows with its size, by about one datagram
for each waiting viewer in 3 s. A viewer that no relay answers cannot tell an overload from an outage of its own link. It keeps sending about 11
datagrams a second, or 3 to each relay that it tries, because P5 allows 3 s after the outage's end.

## Tests

`cpu_bound_relays_keep_serving_and_admit_everyone_within_10_s_once_the_load_fits` in the testbed's `sweeps` is the simulated row above. It uses
`relay_slowdown`, which gives simulated relays a CPU cost. Single rules are tested in `session/tests/selector/full_relays.rs`,
`relay/src/capacity/tests.rs`, `relay/tests/node/line.rs` and `client-core/tests/viewer/refusals.rs`.
