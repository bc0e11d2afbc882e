# Joins were late for 15 s after a distributor's death (open)

**Found by** the last [full-size night](where-the-time-goes.md#after-the-speed-work), with seed 9411 on Zen 3 machines.

From the death at 152 s until the run's end, about 200 joins in all zones took 3 to 8 s, nearly all of it for the admission. 0.4.0 had 49 late joins in its whole run on the same machines.
Relays counted 4,110 `join_replaced` and 2,261 `join_obsolete`, against 118 and 274. One surviving distributor used 22 to 38% of a core throughout, and 7% before. Its host lost at most 4% to steal time, but another control host lost up to 28%.

**Not traced, and possibly a regression.** Three runs of earlier builds on other machines had at most a few such joins outside their starved zones. I suspect that hellos wait for credit at that distributor
for longer than the [0.9 s that an alternative now gets](bug-distributors-tried-in-series.md), so that viewers keep repeating them.

**Next.** Simulate that death with 10,000 viewers for each distributor, with and without that timeout. There is no test yet.
