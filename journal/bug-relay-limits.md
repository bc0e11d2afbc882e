# Limits refused viewers that fitted, or were exceeded

Model testers of broadcasts found these with the real commands and the simulator.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--threads 8 --max-viewers 9` served more than 9 | Each worker had an equal part, rounded up | One atomic count for the relay | `viewer_limit_covers_all_threads_together` |
| The last viewers of a crowd needed 5 s | They had to find the worker with a free slot | The same: any worker gives out any slot | `crowd_fills_every_slot_of_several_relays_with_threads_within_3_s` |
| Viewers lacked video at a third of `--max-egress-mbps` | Equal parts again, and copies between workers counted | Parts follow the workers' demands, without those copies | `egress_limit_covers_all_threads_together` |
| One key on six channels got 16 links in all | Links were counted by key | They are counted by key and stream | `each_ticket_of_one_key_gets_16_links` |
| Among 40 full relays, some viewers never found an added one | A viewer's sample of 24 relays was fixed | A relay that refuses a handshake changes places with one outside the sample | `refusals_lead_to_every_reserve_before_a_relay_is_tried_again` |

## What failed

Dividing the egress in proportion to demand. Above the limit, a worker with few viewers got a fraction of one video stream, and 96% of the
pictures froze. Now audio, calls and relays come first, and the viewers' video in the order of the workers.

## Cost

- Above the egress limit, the viewers of the last workers lose their video, and not the relay's newest.
- Only its measured CPU time limits the viewers of a single worker.
- A waiting viewer keeps all relays of the manifest in memory, and needs 200 ms for each that it tries.
