# The reproductions of earlier releases, on 0.4.0

Models that tested releases 0.1.0 to 0.3.0 wrote 197 scripts, each of which runs the real commands in network namespaces and shows one fault.
They are not part of this repository. A model ran them against `ed885890`, five to seven at a time on five CPUs of a machine with a load average of 80 to 360.

## The faults of 0.3.0

Each of these 20 scripts and its control exited with 0 in three runs of three: 165 runs with their variants.

| Scripts | Input | Result |
| --- | --- | --- |
| An encoder that is delayed, starts late, stalls, or feeds a redial | Undeclared | Refused with exit code 2, and nothing arrives |
| The same | `--input-command` | 0.0 s from before the call, and 4.7 to 14.7 s from during it |
| Speech in short bursts | `--input-mode live` | None from before the call, and all 80 or 150 frames from during it |
| A file through an outage of 4 s; a recording at ten times real time | A file; `--input-mode file` | All 1,500 and 6,000 frames |
| A hang-up or SIGHUP during a file | The same | Exit code 3 |
| A call party that is stopped for 4 or 8 s | `--input-mode live` | No frame older than 0.1 s |
| `status`, `subscriber list`, a restarted viewer's count, test data | | 10 viewers of 10, not live without a majority, `unverified`, 395 to 400 missing, and the broadcast goes on |
| Three layouts of MPEG-TS | | No picture corrupt or missing |
| Slides, and tracks with offset timestamps, in Chromium | | Never "Paused"; all pictures and all audio |

The harness declares the other party's idle pipe as live. Under `--input-command`, the command opens the simulated microphone, obeys the script's stall, and must deliver audio: a refusal fails.

The longer checks of the same set ran once each. The upgrade from 0.2.0 passed 52 of 52 checks after SIGTERM and after SIGKILL. The search of the relays' memory, with declared input, found
no secret. In 89 sessions with one fault each, the reports covered every lost frame. The soak was not repeated.

**One script failed:** a rolling restart lost frames of calls in two of four runs, in 709 restarts under ten calls. Two causes are fixed, and [it still fails](random-misses.md#a-rolling-restart).

## The older faults

Of the other 172 scripts, 166 passed unchanged in their one run. Six rely on a step that a documented change has altered, and passed as adapted copies.

| Script | Why it failed | Adaptation |
| --- | --- | --- |
| `last-frames-of-call`, `second-call-output-lost` | A call refuses an undeclared pipe | The caller's is a file |
| `gap-reported-in-next-call` | Data frames now wait for a blocked reader, so there is no gap | It sends audio frames. 323 and 1,500 were lost, and reported in their own calls |
| `listen-interface-leak-on-expired-manifest` | `--interface` refuses a host whose replies would leave elsewhere | It adds the routing rule that the error gives |
| `new-relay-addresses-end-broadcast`, `restored-publisher-is-live-without-frames` | The last line of `publish` is now often its audience | They skip those lines |

The shared helper of the 13 scripts on calls also declares its pipes as live, which "unchanged" includes.

## After the last fixes

At `a495407b`, the 18 scripts of 0.3.0's faults that need no browser passed all 150 runs again, and the 168 older ones that need none passed once each. The six with browsers and the longer checks were not repeated.
