# A waiting studio went on air when the other one reloaded

A model that tested the pages found it. A colleague waited at "yours starts when it ends". A reload of the live studio, or 2.5 s without its network, put the colleague's camera on air.

The studio was a standby, which takes the channel after 1 s of silence.

It now registers with `Takeover::AfterEnd`, which also needs a roster majority to report that the last publisher of media has stated its end. The roster already stored
that, to keep test data from replacing a broadcast, so the protocol is unchanged. A studio keeps the number of its own last incarnation, and replaces that one without asking.

The cost: after a publisher has crashed, a studio in another browser profile needs one click on **Replace it**, however long ago that was. Asking only those who
already waited lost, because a colleague who presses **Go live** during the other's reload would replace it unasked. A timeout lost, because it takes silence for an end again.

The first test of `player/tests/studio-broadcast.test.js` shows it.
