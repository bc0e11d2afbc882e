# At low frame rates, a change of rendition repeats a picture

A model tester of the media tools ran the renditions command of docs/media.md at 5 pictures a second. A recording then had one timestamp twice, in two renditions:
for 12 of 12 viewers without audio, 2 of 12 with it, and 0 of 8 at 15 pictures a second. One call with that input also reported dropped renditions, although all pictures arrived.

ffmpeg holds a picture's later renditions until the next picture. After 150 ms without input, `Demultiplexer::flush` releases the first one alone, so the others are sealed as another picture.

**Open, with no fix tried.** Waiting for all renditions would delay the lowest by a picture interval, and would hold a stopped UDP input's last picture for good.

Expected to fail: `renditions_are_grouped_across_a_pause_of_the_input`.
