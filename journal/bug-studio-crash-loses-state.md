# A crash of the browser undid Mute and End, and lost received questions

A model that tested the pages killed the editor's browser 10 s after each action. The studio then broadcast a muted microphone, restarted an ended broadcast, and lacked
questions whose askers had a receipt. A full disk had the same effect with a plain reload.

The session and the sealed notes were in `localStorage`, which Chromium writes to disk late, and errors were ignored. The tests only reloaded the page.

Both are now records of the credential's IndexedDB store, written in strict transactions. A receipt and "The broadcast has ended" wait for the transaction.

| Case | Decision | The option that lost |
| --- | --- | --- |
| The session cannot be written | A marker in the Cache API is removed. Without it the studio opens off air, muted and without a camera | Deleting the record. It passed with a simulated quota, but on a really full disk Chromium failed the deletion too, and resumed unmuted |
| A crash within the milliseconds of a mute's write | The mute acts at once, so a broadcast continues muted and without a camera unless the page has recorded its exit. `pagehide` writes the devices to `localStorage` with the ID of that run, so an older record that a crash brings back does not count | Naming the stored devices on the passphrase form, which was the first fix and resumed unmuted. A held key proves nothing, since it can outlive a crashed tab. Delaying the mute is worse |
| "Open the studio" instead of resuming | Mute and camera-off stay | Resetting them, as before |
| The session of 0.4.0 | Its notes and device IDs are kept. A broadcast resumes only if the service worker still holds the key, which proves that the browser did not crash | Trusting it always |

The stored session now has version 2. It costs one disk write for each change, and one a minute during a broadcast.

"Remove from this browser" left the session in the page's memory, so a new set-up went live at once with the old texts. It now clears the store and reloads.
A refused **Lock** had already discarded the held key, because a page never learns the answer to the browser's own question. The page now asks first.

`player/tests/studio-crash.test.js` kills a browser with a persistent profile, stalls and fails the writes, and migrates a session. The test of Lock is in `studio-broadcast.test.js`.
