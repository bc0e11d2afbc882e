# Refused viewers waited although there was room

A model tester of broadcasts found both faults with the real commands.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With 47 viewers for 48 slots on three relays with 8 threads, the last joins took 16 to 45 s | Limits are per worker, and the [pacing of waiting viewers](bug-overload-collapse.md) lets them try about one worker a second | Workers share one flag each, and a refusal names a sibling with a free slot. The viewer tries it in its next round |
| With that fix, one run of three still had a join of 5 s | Workers with two slots redirected viewers to each other forever, and each move occupied a free slot | A worker with siblings moves a viewer only to a target that will then be less loaded than it is itself |
| A viewer whose listed relays were all full never found an added relay | A refusal carried no manifest, and ended the silence that starts a manifest search | A refusal states the manifest's version, and a higher one starts a search |

## What failed

Following a hint at the pace of other attempts: in the simulator, 7 of 8 seeds still had a join over 3 s.

## Cost

- A refusal echoes 12 bytes instead of 16, so it keeps its length, plus one byte if it names a worker.
- Hints are not authenticated. False worker hints at most double a waiting viewer's attempts, because only every second attempt on
  a relay skips the wait. False versions cause searches at intervals that double from 3 s to 30 s.
- A worker that is short of CPU is never named, so that it does not get its siblings' crowd.

## What remains

- A viewer that loses the race for a slot needs another cycle of about 3 s over the relays. When the same 47 viewers join within 2 s
  in the simulator, 2 of 24 seeds have joins of 3 to 3.6 s. With 48 viewers, 3 of 8 have one of up to 5.2 s.
  [A shared limit](bug-relay-limits.md) has since fixed that.
- Viewers on TCP and viewers with a bound address ran no manifest search until [a later fix](bug-unreachable-candidates.md).

## Tests

- `joiners_find_the_last_free_slots_of_a_relay_with_threads_within_3_s` in the testbed's `sweeps`
- `refused_viewer_finds_a_relay_that_its_ticket_does_not_list` in the client's `sdk`
- `false_steering_hints_at_most_double_the_attempts_and_hide_no_relay` in the session's `selector`
