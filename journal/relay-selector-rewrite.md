# The selector's rewrite

All figures are simulated.

## The problem

The selector had 3,002 lines and 53 constants, and served four roles through flags. Each traced fault had added a rule, while the share of random schedules that miss P5 stayed near 8%.
The proposal was one measure of lag, one score, and hedged subscriptions under one deadline, without trains.

## What replaced what

| Before | Now |
| --- | --- |
| Three flags and a setter | `SelectorRole`, with three parameters |
| 48 candidates, reserves that rotate in, and permanent contacts | Every relay is a candidate. After 12 handshakes, every second one goes to another zone, or to a relay that has refused and is therefore reachable |
| Pauses of 6 s after a train and 18 s after a trial, a remembered narrow neighbor, and two limits | One backoff that triples. A failed train is one step. A deficient trial is four, unless it is the first and in the degraded relay's zone. Any pause makes the next comparison prefer another zone |
| A train before a return, a timer of distrust, and a doubtful zone | The time of a relay's last fault |
| A shortcut for a publisher's lossy and slow link | Any degraded link loses to a much faster one, after the usual second |
| Rounds of up to three for 19 s of a stall, and then polls | Four handshakes, and then polls whose interval is half of the stall's age |
| A draining relay refuses everyone | It states the highest load, and admits whoever comes |

A trial to the relay of a selected link that had recovered never won or lost, and filled a vacancy for good. It is now closed.

## Results

| | Before | After |
| --- | --- | --- |
| Misses in 600 random schedules (`--seed 910000000`) | 58 | 49 |
| Of those, with a wait of over 3 s for any frame | 26 | 21 |

That difference is within the noise of a flipped seed, and the second build also had the compact call audio. The changes were measured only together.
The selector now has 2,487 lines and 25 constants, with about 80 lines of resumption tokens. The roles' failover has 2,046 and 33, against 2,161 and 34. Some constants became multiples of shared timeouts.

| Scenario, from seed 7000 | Result |
| --- | --- |
| `call-links` | 20 of 20 pass |
| `far-links` | 17 of 20 keep P5. Two have a wait of 3.0 to 3.2 s, and in one a viewer decodes too few frames |
| `degraded-relay` | 0 of 8 keep P5, because calls lack video on a narrow relay for up to 22 s. Two seeds exceed the bound of false failovers, with up to 71. That was not traced |

The calls' fault is older than the rewrite. A standby that had been narrow kept its low rate estimate while idle, which overruled a passed train, and the next train came after 60 s.
Only a queue overrules it now. With two relays that narrow in turn, 1 of 20 seeds missed P5 instead of 14, and 17 of 160 with a later build. A reduced `degraded-relay` still has the fault on 1 of 3 seeds, from an untraced cause.
More attempts did not help, since no train had failed.

## Wrong guesses

- **Two steps suffice after a deficient trial.** A policer passes the train, so its viewers had more trials, and their audio's p99 in `audio-fallback` was 774 ms. With four steps it is 434 ms.
- **A narrow viewer can commit to every planned move.** Viewers that already lacked video followed a rebalancing without a trial. Only a link without a defect commits now.

## Calls

A move replayed frames by guesses from the time of the peer's last frame and of a drain's announcement. But each frame echoes the newest timestamp that its sender has
received, and each signal carries a receipt, so the peer's position was already known. A replay starts there. The position is never ahead of the truth, so chained moves are safe.

A rolling restart had lost call frames about once in a hundred restarts. With jitter, one simulated call of 60 lost a frame while it followed a probe: a path's rate had been
underestimated, and the move restarted the video at its next keyframe although the peer had every picture. Such a move now continues the video if the old feed was complete.
That did not end the losses: ten real calls on a busy host still lost 3 frames within 50 restarts, in the only run. The cause is not traced.

With fewer datagrams of audio, loss alone silenced a source's link on 1 of 20 seeds, and its call then stayed outside the reporter's zone. One more ping on lossy links prevented that, but
6 of 20 seeds then missed the 800 ms of a failover. The source now returns once, if the zone's relay answers within 1.5 s. A false silence at the reporter is not undone.

One long gap after an outage counted as heavy loss and moved the call. It now raises no suspicion by itself.

## What was not built

- **No trains.** A hedge with video starts at 2 Mbit/s, and one that starts at the old link's rate needs seconds of probes. [Earlier](relay-selection.md), the train
  lowered the false failovers of `audio-fallback` from 46 to 3. It stayed, without a new measurement.
- **Lag as the only measure.** A link with 50% loss or without video seldom lags, so loss and omissions remain separate inputs.
- **One deadline.** A viewer's timeouts for a source fault, an admission and a key still add up.
- **The roles' own rules.** The publisher's `QueueComparison` and `SupplyProbe`, and the call's `StandbyProbe` and `LossMonitor`, remain.
