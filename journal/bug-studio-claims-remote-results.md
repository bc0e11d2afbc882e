# The studio reported its own actions as what the audience got

A model that tested the pages found these. Each text was set by the local action.

| The false text | Now |
| --- | --- |
| "The broadcast has ended" during an outage, while the audience stayed at "Paused" | "Ending", until a relay has confirmed the end |
| "Sent" for a caption during an outage | "Sending", and "Sent" only after a relay's receipt |
| "Your connection is good" beside "No server answers" | The health follows the publisher's state |
| "The audience sees the title and the start time" without either, or with a past or partial time | It names what the player shows, by the player's own rule |
| "The audience gets this picture and your sound" while muted or without a camera | It names the open devices |
| A guest's "You are on air" for over a minute after the studio's tab was closed | The guest is told of the interruption. "Off air" would be as false, because the call can resume on air |

A stopped publisher closes its links after 2.8 s. If its end is unconfirmed by then, the studio starts another that replaces only its own incarnation, and stops that
as soon as it has the channel. Postponing the stop until the state is live lost, because the state lags an outage by 2 s.

`player/tests/studio-broadcast.test.js` and `studio-guest.test.js` show them.
