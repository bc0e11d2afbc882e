# A call stayed at a forging relay, and then returned to it

**Found by** a model developer, in a real run of `relay-faults` under [the stricter verdict](bug-verdict-hides-misses.md).

**How it showed.** A relay forged every bundle for 6 s. Call parties then lacked video for up to 8,953 ms, and 19 waits exceeded 3 s.
The generator's lag was 3 ms at p99. The simulator passed the same fault on 12 of 12 seeds.

**Cause.** Forging saturates the real relay's thread, so its links also seem narrow. A trace of the parties showed three steps:

1. A party ignored bundles that failed authentication, and left only for the silence, after 1.4 s.
2. By then it had measured a low rate, so it started the new path without video, and probed its standby.
3. That standby was the forging relay, which forwarded the probe. The call moved back to it.

**Failed attempts to reproduce it.** A CPU cost for each forged frame in the simulator, from 0.15 to 9 ms, did not show it: the relay was either fast
or silent. A relay that alters bundles while its link has 400 kbit/s for 1.5 s does.

**Fix.** A party leaves a path at its first invalid bundle, if another one is bridged. For 10 s that path is the last resort.
No probe goes to a suspect path, and none moves the call there.

| Simulated, 12 video calls | Seeds that miss P5 |
| --- | --- |
| Before | 12 of 20, by up to 5.9 s |
| Leaving at once, and no probes of suspect paths | 1 of 20: a lossy link's short silence led back to the forger |
| Also as the last resort | 0 of 60 |

**Cost.** A peer that sends invalid bundles makes a party try further relays, within its limit of six. A call that has moved to a narrow relay
does not probe the one that it left for 10 s.

**Test.** `calls_leave_an_altering_relay_at_once_and_do_not_return`.
