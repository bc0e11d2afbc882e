# On a saturated host, planned moves can lose frames (open)

A model developer repeated the reproductions at a load average of 60 to 100 on 32 CPUs. Two that otherwise pass then failed at times.

- Dropping and relisting relays cost viewers frames in 2 of 111 runs at `91ec430` (4 or 5 each), and in 6 of 108 at `7ab35de` (3 to 56).
- In one run, and in its control, a third of the publishers had both of their relays in one zone.

Neither was traced, and no fix was tried. They have no test, since neither could be made to repeat.
