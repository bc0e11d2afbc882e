# On a saturated host, planned moves can lose frames (open)

A model developer ran 20 to 76 reproductions at once on 32 CPUs. Two that otherwise pass then failed at times.

- Dropping and relisting relays cost viewers frames in 2 of 111 runs at `91ec430` (4 or 5 each), and in 6 of 108 at `7ab35de` (3 to 56), at load averages of up to 100.
- In one run of six, and in its simultaneous control, a third of the publishers had both of their relays in one zone. The load at that moment was not recorded.

Neither was traced, and no fix was tried. Neither could be made to repeat reliably. `viewers_lose_no_frame_while_the_listed_relays_get_no_cpu_time_for_4_s` shows the likely cause of the first.
