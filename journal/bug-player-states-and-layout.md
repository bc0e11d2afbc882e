# The player kept a previous publisher's state, and misnamed some links

A model that tested the pages found these.

| How it showed | Cause | Fix | Test in `player/tests` |
| --- | --- | --- | --- |
| After an interrupted broadcast, open pages said "Paused" instead of the next announcement, over the old picture | Only a clean end reset the page | The viewer reports each new incarnation | `studio-broadcast.test.js` |
| A caption stayed over "The broadcast has ended", and a withdrawn announcement was called an ended broadcast | The same | An end clears the captions, and the new state `broadcast-cancelled` has its own text | The same |
| An expired short link was "unknown", without the renewal link | Signing drops expired issuers, and the link's own expiry was not read | It is read when the issuer is missing | `player.test.js` |
| A valid short link stayed unknown after the site's manifest was updated, and always in `dev` | The page and `dev` read the manifest once | Both read it again | The same |
| A removed subscriber's question was "in the queue", and a result stayed under the next draft | The form's state was never reset | The form closes with the viewer, and typing resets it | `audience.test.js` |
| A shown question left 22 px of picture on a phone held sideways | The picture was the only part that shrank | A low window has the question beside the picture, and a narrow one scrolls | The same |
| Three long captions covered the picture | Only their number was limited | Older ones go above 200 characters in all | `viewer-units.test.js` |
| `C` turned captions off before their button existed, and a pasted link with `#top` was "damaged" | The key clicked a hidden button, and the field cut at the last `#` | Both follow what the page and the address bar do | `states.test.js` |
| A viewer who reloaded counted twice for 5 s, and one who left counted as stalled | The browser ended the worker before it had sent its goodbye | `pagehide` waits 50 ms, which each reload now costs | `studio-broadcast.test.js` |
