# A studio went on air at a late permission, and a guest without seeing the notice

A model that tested the pages found both.

| How it showed | Cause | Fix | Test in `player/tests` |
| --- | --- | --- | --- |
| In Firefox, whose prompt is not modal, an editor pressed Go live, then Announce and Cancel. Allowing the microphone later put the studio on air | The press waited for the permission unseen, and nothing withdrew it | The page says that it waits, and Cancel, Announce and any end withdraw the request | "a late permission for the microphone…" in `studio-broadcast.test.js` |
| A source's Call waited in the same way, without Hang up | The same | The wait is a state of the call | "a source can hang up while the browser asks…" in `call-conversation.test.js` |
| On a phone, a guest who had written a message went on air with the notice 350 px above the viewport | The notice scrolled with the picture | On air it is fixed to the top of the visual viewport | The second test of `studio-guest.test.js` |

The desk's Accept already belonged to one call, which Decline ends. No real phone's keyboard was tried.
