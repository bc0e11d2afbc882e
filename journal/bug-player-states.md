# The web player showed states that were not true

A model tester of the player found these on screen. The tests are in `player/tests/states.test.js`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| "Live" over an old picture; a message about a track that is gone; "Paused" with the video off and no audio | The page did not know the stream's tracks | The module reports them. After 5 s of audio without a picture a label says so, which keeps a slide readable |
| "Too slow for video" and the old picture after turning the video on | The wait for a keyframe had no state | "Waiting for the picture", for up to 10 s |
| "The broadcast has ended" without a network | That state hides relay faults | The worker reports 8 s of silence (tested in `player.test.js`) |
| One failed request was final, and a hanging one unexplained | No retry or timeout | `site.js` has both |
| A pasted link with escapes was refused, and other text vanished | `%` was encoded again | The field decodes like the address bar |
| Keys changed the quality or unmuted; no exit from full screen after a removal | The menu kept the keys; final states hide the controls | Shortcuts apply on the closed menu; a final state leaves full screen |

Cost: a keyboard user must open the quality menu before the arrow keys choose in it.

Not fixed: a link whose `#` became `%23` is sent to the site before any code of the player runs. Pasting it works.
