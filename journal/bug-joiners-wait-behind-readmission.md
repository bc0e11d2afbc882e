# Joiners waited behind the whole audience after a publisher's restart

**Found by** a model reviewer of the journal, and measured by a model developer under [the stricter verdict](bug-verdict-hides-misses.md).

**How it showed.** 800 listeners need about 7 s to return on an uplink of 500 kbit/s. Of 20 viewers who joined during that time, 11 and 12 waited
for over 3 s on two simulated seeds, and up to 7.0 s.

**Cause.** A relay kept all hellos of its viewers in one queue.

**Fix.** Viewers without a key cursor have a queue of their own, which takes turns with that of the others. In the same scenario, at most one joiner
is late on four seeds, after at most 4.1 s. It arrives in the first 2 s, while each relay's initial credit of 64 hellos still waits at its parent.

**Failed attempt.** Keeping a link's window small for 1 s after any long wait changed no join.

**Cost.** None was measured: the audience returns as fast as before.

**Test.** `joiners_do_not_wait_behind_a_returning_audience`.

## The audience itself

Each viewer needs one handshake with the new incarnation, and the protocol adds little to that. In the simulator, 8,000 lossy listeners
return within 1.1 s if handshakes take no time, and within 2.04 s at 5,000 a second, of which computing takes 1.6 s.
A profile of a real publisher showed 235 µs for a handshake, nearly all in X25519 and Ed25519, and about 60 µs on the sealing thread.

By these figures, 3 s hold for about 8,500 viewers on each core. A larger audience would need sessions that outlive the publisher's process, hence its keys on disk.
That was not tried, because P2 and P3 rest on keys that die with the process.
`audience_returns_within_3_s_of_a_restart_if_its_handshakes_take_2_s` passes, and the same test with 4 s is expected to fail.
