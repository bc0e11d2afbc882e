# The membership service

[Removal records](removal-records.md) have since replaced the lease and the inference that this entry describes.

**Problem.** Webhooks repeat and arrive out of order, at several instances, beside the commands. An older event must never undo a newer one. The roster has only
max-registers: no compare-and-swap, no leader and no locks. And its removal is unconditional: it voids whatever exists when it runs.

| Option | Outcome |
| --- | --- |
| A database at the service | Not built. Two instances would need a replicated one, beside a roster that is replicated already |
| The event's time as the ticket's serial | Not built. Every write would commute. But a monthly renewal would void the member's link, or serials would come from a clock, which [can break P3](readmission-order.md) |
| A removal that announces its serial, and that a newer activation completes or aborts | Worked out on paper. It needs no timing, but five registers, and a second implementation of removals with their bounds, aliases and gap serial |
| Record the event, make the tickets match the newest, and check again | Chosen. It uses the existing issue and removal unchanged |

**Safety needs no timing.** A lapse is recorded before its removal starts. A ticket is returned only if the events are unchanged after its issue. So either the
request sees the lapse, or the issue ended before the removal started, which then voids it.

**A newer link survives by a lease.** A lapse can pass its check, and remove after a newer activation has returned a link. So a removal first writes a lease of 1 to 2 s and then checks the events again,
and an activation waits for that lease. A flag for "removal in progress" was the first idea, but with a repeated lapse at two instances the first one to finish clears it for both.
A removal that outlasts its lease errs toward refusing access, and the next request repairs it.

**A command's removal** writes no event. Without care, the repetition of an old activation would undo it. Its removal bound is its Unix time, so it counts as a lapse at that time unless it is within
the service's lease. The first version compared the revoked serial instead, and the load test failed about once in ten runs on a busy host: each concurrent repetition of a lapse raises that serial by 1, the third
reached the lease's end, and a newer activation was answered with `lapsed`. The serial now decides only for removals without a bound, if it is a minute past the lease and above the highest that the service has recorded as its own.

**Links are deterministic:** the ticket's key derives from the credential's seed, the subscriber and the serial. So a repeated request returns the same link, and nothing is stored.

**The credential** has the name key, because its pseudonyms must equal those of the commands. The roster derives the IDs of a channel's tables to enforce the scope. The reserved channel is read-only
for it, so on a completely full roster it cannot store the shared removal bound, and a lapse fails with an error.

The registers of a member are `H("blindrelay member event", subscriber, field)`: the latest activation, lapse, applied lapse and replacement, the lease's end, and the highest own serial.

**Tests.** The first one delivered repeated and reordered events at two instances while processes were killed. It passed with the lease removed, and with the second check removed: random timing did not hit
windows of a few milliseconds. `membership::interleavings` pauses one request after each of its steps in turn, and fails for both mutations.

**An independent model's test found three faults,** each now with a test that failed before its fix.

| Fault | Fix |
| --- | --- |
| A command's removal right after a replacement had the serial of the lease's end, counted as the service's own, and was undone | Only a serial below the lease's end is the service's |
| A removal that outlasted its lease took a later serial, and counted as a command's, so an active member lapsed | The serial is fixed before the lease is written. Recording it as the own serial was not enough, since a readmission in between raises it by 1 |
| Found by a later test: an activation from a clock that was 30 s ahead outranked a command's later removal, so its repetition readmitted the member | Such an activation is recorded again once its ticket is issued. A removal that is then in force has followed it |
| A paused renewal readmitted the subscriber after a newer lapse. It returned no link, but `import --reissue` then did | A request that has issued and then finds a lapse removes again |

**Load.** Two instances, three roster nodes and the test share three or four CPUs of a busy machine, with 400,000 members, and an instance and a roster node are killed every 3 s.
Each change has up to two requests for a link beside it, and a quarter are repeated, so 200 changes are about 620 requests a second.

| Run, at 200 changes a second | Median | p99, with retries |
| --- | --- | --- |
| 40 s, before those fixes | 147 ms | 940 ms |
| 50 s on three CPUs, optimization level 1 | 283 ms | 1,269 ms |
| 300 s on three CPUs, release build without LTO | 208 ms | 942 ms |
| 300 s on ten idle CPUs, release build, three seeds | 62, 64 and 64 ms | 328, 331 and 332 ms |

The target is a p99 of 500 ms, so it is met unless the CPUs are short. The last row's runs took about four cores each, the driver included, and shared one disk. In the run on three CPUs, none of 32,447 void links was valid by the roster's registers, and all 36,100 others were; real viewers confirmed five of each.

The guess that sequential fsyncs bound the delay was wrong there: one took 0.4 ms, and the CPUs were 96% busy. The profile is flat, with 46% in the roster nodes. A request makes many small roster operations in sequence,
each with its own datagrams, and each write with its own signature. The coordinator merges only consecutive requests that wait, so merging all of one kind and table is the next thing to try on small hosts.
