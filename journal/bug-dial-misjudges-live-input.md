# A source took slides, or an encoder that was catching up, for a file

**Found by** a model tester of [the caller's discard](bug-dial-sends-ringing-backlog.md).

**How it showed.** `ffmpeg | call dial --input -` still sent 10 s from before the call if the video had 1 picture a second, or if reading the invite took 10 s.

**Cause.** The pace was the average over one window, which had to have no pause above 0.9 s. ffmpeg writes audio in one burst for each picture, and an unblocked ffmpeg was still catching up within the window.

**Fix.** A live encoder cannot run ahead of the clock, so it returns to its least delay (arrival time minus timestamp) after each burst, stall or backlog. An unpaced producer has its least delay only once.
A track is now paced if it kept that delay, within 0.15 s, for 1 s. After a slow start, the 2 s of observation repeat, up to 8 s, while media arrives that is not yet paced.

| Rejected without being built | Reason |
| --- | --- |
| Paced if the held media is no longer than the elapsed time | A transcoder below real time would lose its start, as would a fast one after a slow start |
| Ignore pauses without timestamps too | Files that follow each other with pauses would be dropped |
| Always observe for 8 s after a slow start | It would mute a live source, and delay data, for that long |

**Cost.** After a slow start, an unpaced pipe can wait for 8 s instead of 2 s. A transcoder that runs within 15% of real time for 1 s, when it is furthest ahead, counts as live and loses its start with a warning.

**Left open,** and since fixed in [bug-dial-sends-undecided-input](bug-dial-sends-undecided-input.md):

- An encoder that had not written in real time for 1 s, or for three bursts, when the call connected was sent whole. `ffmpeg -i udp://...` probes for 5 s and then writes those 5 s, so an answer within about 6 s got them.
- Length-prefixed frames that paused for over 0.9 s in the last 3 s of the wait were sent whole.

**Tests.** `timestamps_show_the_pace_despite_bursts_stalls_and_backlogs` and `backlog_of_a_slow_start_is_discarded_also_if_the_producer_catches_up_slowly`.
