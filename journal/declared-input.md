# Why a call's input is declared

## The problem

A call must drop what a microphone captured before the answer, and must send a file from its first byte. Both arrive through a pipe.
Release 0.3.0 told them apart by arrival times, after several repairs, from [the first](bug-dial-sends-ringing-backlog.md) to
[the last](bug-dial-drops-initial-burst.md). Scripts that ran the real commands, with ffmpeg on a simulated microphone, still showed:

| Input | With the classifier | Now |
| --- | --- | --- |
| An encoder that stalls before the answer | 9.0 s from before the answer | 0 s, with `--input-command` |
| A redial on the same pipe after 10 s | 10 s | 0 s, with `--input-command` |
| An encoder that probes its input for 5 s | 4.0 s | 0 s, with `--input-command` |
| libx264 with its default lookahead | 1.5 s | 0 s, with `--input-command` |
| Speech in bursts of 0.8 s | 120 frames | 0 frames, with `--input-mode live` |
| A recording at ten times real time | 800 of 6,000 frames, exit code 0 | All, with `--input-mode file` |
| A document in an open pipe, and a hang-up | 39 of 500 frames, exit code 0 | Exit code 3 |
| A regular file, and SIGHUP | 400 of 1,500 frames, exit code 0 | Exit code 3 |

The question has no answer. An encoder with a delay of 8 s writes the same bytes at the same times as one without delay that starts 8 s later.

## Options

| Option | Result |
| --- | --- |
| More rules on arrival times | The table above. Several rules had caused the next bug |
| Take every pipe for live input | Not built. `cat FILE \| call dial` would lose its start, and an encoder's backlog would still be sent |
| Take every pipe for a file | Not built. The documented microphone pipeline would send everything since its start |
| Require wall-clock timestamps in the stream | Not built. MPEG-TS has an arbitrary origin, and length-prefixed frames have no timestamps |
| Start the encoder at the answer, and refuse other pipes unless declared | Chosen. A process that does not exist has captured nothing |

An earlier entry [rejected a flag](bug-dial-sends-undecided-input.md) because existing pipelines would lack it. That was the wrong trade: a refusal costs one
edit, and a wrong guess cannot be undone. It also held that `udp://` prevents the disclosure, but a stalled encoder sends its backlog over UDP too.

The costs: every call with a pipe or `udp://` needs a new flag, and the other party hears nothing while the encoder starts.
`--input-mode live` no longer discards for up to 5 s after it may have blocked a producer, which was a guess too. It reads 1,024 chunks ahead instead, also during a passphrase prompt.

## Stopping the encoder

An encoder that outlives a killed blindrelay keeps the microphone open.

| Option | Result |
| --- | --- |
| Rely on SIGPIPE | Not built. It reaches only a process that writes to the pipe |
| `PR_SET_PDEATHSIG` | Not built. It reaches the shell, and not the processes of its pipeline |
| A second shell leads the process group, and signals it when a pipe from blindrelay closes | Chosen. As an unreaped child it also keeps the group's ID from being reused |

A process that leaves the group, as with `setsid`, is not stopped.

## Exit codes

A lost frame of a file and a lost data frame always fail the command. Failing for each lost audio frame would fail most calls on a lossy link, and
make a retry loop dial again. Never failing would let `--input-command 'cat recording'` lose frames with exit code 0. So lost live media
fails the command only if the input ends by itself, which a microphone does not.

A live frame's age counts from the last time at which the pipe was seen empty. The first version used the time of the read, which makes the
audio of a suspended process look fresh.

## Test data

`publish` without `--input` replaced a real broadcast with test data. Requiring `--input` was built first, and dropped because it broke the quick start of
0.3.0 and about 30 scripts. Such a publisher now registers as a standby does, so the roster decides on the vacancy and no check can be outdated. A plain standby would not do: once
superseded it would wait, and fill the real publisher's next outage with test data. The cost is a start that is 1 s later on a channel that has been used.
A publisher that is paused or reaches no relay still counts as absent. A call without an input displaces nobody, so it only warns.

## Tests

`crates/cli/src/media/session/tests.rs`, and `caller_input.rs` and `media/input_command.rs` in `crates/cli/tests/commands`.
