# Review: a new user

A model that had not written the code cloned `c29a8a6` and followed the README and the quick start, also on two cores. The demo,
the quick start and all 301 tests passed.

Fixed: the README's time for the demo left out the first build, and the video example did not name its prerequisites.

Left alone: output of several commands in one terminal is not labelled, the statistics line has no legend, and two messages
read oddly ("remove briefing" in the demo, and "invites: accepting 0").
