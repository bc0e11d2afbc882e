# The desk and the studio leaked a new link, lost a revocation, and hid their credential's end

A model that tested the clients found these, in Chromium and Firefox.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The browser's profile held a new link in plaintext, and a call with it rang without any passphrase | A browser saves each field without `autocomplete="off"`, to restore the tab | Every field has that attribute. An existing profile keeps its old session files until the browser replaces them |
| By reading, a browser's translation or enhanced spell check would send messages, names and drafts to its maker | No page refused translation, and only some fields the spell check | All four pages turn both off. A reader who needs a translation must copy the text |
| A link that was revoked on a full disk rang again after Lock, although space had been freed | The failed write was never repeated, and the row was gone | The worker repeats it every 2 s. Until then a warning stays, and the page asks before it closes |
| Neither page mentioned a credential that expired in two hours, and a revoked desk created void links | Only the commands checked | A warning from 30 days before, and `createInvite` verifies the credential |

`player/tests/credential.test.js` shows them.
