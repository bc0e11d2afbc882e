# At low frame rates, a change of rendition repeats a picture

A model tester of the media tools ran the renditions command of docs/media.md at 5 pictures a second. A recording then had one timestamp twice, in two renditions:
for 12 of 12 viewers without audio, 2 of 12 with it, and 0 of 8 at 15 pictures a second. One call with that input also reported dropped renditions, although all pictures arrived.

ffmpeg holds a picture's later renditions until the next picture. After 150 ms without input, `Demultiplexer::flush` releases the first one alone, so the others are sealed as another picture.

**Fix.** A pause no longer closes a group. Only timestamps do: a picture is released when every rendition has reached its time, or after two later pictures.
A rendition that the others have outlasted by 10 s is no longer awaited.

**Not built.** Sending the lowest rendition at once, and letting viewers drop a repeated presentation time. The dropped copy would be the keyframe of the new rendition.

**Cost.** At 5 pictures a second or fewer, the lowest rendition waits as long as ffmpeg holds the others, one picture interval. The last picture of a killed encoder is counted as unsent.

**Tests.** `renditions_are_grouped_across_a_pause_of_the_input` and `pictures_stop_waiting_for_a_rendition_that_has_ended`.
