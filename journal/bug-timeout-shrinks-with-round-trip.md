# A publisher left a healthy relay when its round trip fell

**Found by** random schedule 8, in the simulator.

**How it showed.** The uplink had a round trip of 3 s for 7 s. Its viewers got their next frame 3.1 s after it recovered.

**Cause.** The ingest relay must confirm a key update within a timeout plus four round trips. The publisher used the present round trip, so
the first fast report expired a timeout that had begun seconds earlier. It closed the link 0.2 s before the confirmation was sent.

**Fix.** The timeout uses the longest round trip since it began. The gap is now 1.5 s. A hostile relay gains nothing, since it could
already keep its round trip long. Ignoring the overload of a closing link changed nothing, and was not kept.

**Test.** Seed 8 of `random_fault_schedules_keep_every_promise_and_recover`.
