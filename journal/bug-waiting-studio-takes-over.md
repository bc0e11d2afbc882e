# A waiting studio went on air when the other one reloaded

A model that tested the pages found it. A colleague waited at "yours starts when it ends". A reload of the live studio, or 2.5 s without its network, put the colleague's camera on air.

The studio was a standby, which takes the channel after 1 s of silence.

It now registers with `Takeover::AfterEnd`, which also needs a roster majority to report that the last publisher of media has stated its end. The roster already stored
that, to keep test data from replacing a broadcast, so the protocol is unchanged. A studio keeps the number of its own last incarnation, and replaces that one without asking.

The cost: after a publisher has crashed, a studio in another browser profile needs one click on **Replace it**, however long ago that was. Asking only those who
already waited lost, because a colleague who presses **Go live** during the other's reload would replace it unasked. A timeout lost, because it takes silence for an end again.

The first test of `player/tests/studio-broadcast.test.js` shows it.

A model that tested this fix found two faults in it, which the next two tests of that file show.

- The studio called a broadcast ended once a relay had confirmed it, but a waiting studio needs the roster's record. That was sent once, at the closing of the links, so a closed tab or a
  roster outage left the colleague waiting for good. The studio now states its end to the roster at once, reads the confirmation from its probes' replies, and repeats the end until it has both.
- Seeing its own incarnation as the highest made a studio's takeover immediate for good. So an end that waited for a relay replaced a `publish` that had started meanwhile.
  The registration now checks at each reply that no other publisher's incarnation is higher.

**Two later finds,** by a model that tested the fixes. The rule for slow standbys made nodes report an unended broadcast only to test data, so a waiting studio took over after 1 s again.
It now asks for that report as test data does. And "Replace it" held for good, so it could replace a later broadcast. It now holds only for the incarnation that had the channel
(`successor_waits_for_the_end_of_a_silent_publisher_or_for_its_number`).
