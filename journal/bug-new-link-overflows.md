# A new link overflowed a narrow path, and video returned late

**Found by** a model that traced the random schedules that miss P5, and by `narrow-failover`. All figures are simulated.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Late joins, failovers and first pictures on narrow links | A link sent at 2 Mbit/s until a delay or an overflow was certain, and a viewer's hint could only raise that | Until it has met a limit, the rate follows the mean of the trains, starting from the hint |
| A queue of 20 ms dropped most of each burst for over a second | So few packets passed that their loss stayed within the noise | A long burst that is cut to half needs two standard deviations instead of six |
| A failover filled the viewer's link before any media | Each copy of an initiation was answered, and repeats took 10 kB/s whatever the rate | Responses take a third of a narrow link, repeats a quarter, and redundancy one burst |
| A call left its path during its first picture | Sealed frames replace keep-alives, however long they wait | It sends keep-alives during that period |
| A call lost its first picture or its audio | The cache dropped a pending keyframe, and audio that had waited behind video counted as late | The keyframe is retained, and that audio may catch up |
| Video returned seconds after the path did | A probe waited for its backoff, missed its target by one train, and then waited for a keyframe | Fast trains bring the probe forward, a short hold counts half, and the sender raises `KeyframeRequested` |
| The rate fell without a bottleneck | A pause within a burst, or one short train with jitter, counted as a slow path | A gap of 0.7 s ends a train, and a short one needs a second |

**Cost.** A handshake on a narrow link has fewer copies, a call sends a few more signals at its start, and each recovery of a sender's link costs a keyframe.

**Gain.** On the same 381 fresh random schedules, misses fell from 44 to 33, which is close to the noise.

**Open: distant links resume later.** `far-links` misses P5 on 9 of 20 seeds, against 3 of 10 before, and its waits beyond 2 s have about doubled. On one seed,
these changes alone raised that sum for resumptions over a 600 ms round trip from 0.5 to 3.3 s. The likely cause is that jitter spreads short trains, so that an
unlimited link gets a low hint and less redundancy. No fix was attempted. `viewers_on_distant_links_keep_p5` is expected to fail.

**Tests.** `testbed/tests/sweeps/narrow_links.rs`, and the tests of `transport/src/congestion`. The changes were measured only together.
