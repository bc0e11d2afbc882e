# A page confirmed data that was changed or discarded

**Found by** a model that tested the clients.

## A changed file in Firefox

**How it showed.** A source saved a document again while it waited to be accepted. The desk got the start of the new version, as "Received and verified".

**Cause.** The page relied on the browser to refuse a changed file, as Chromium does. Firefox reads the new bytes, up to the old size.

**Fix.** `OutgoingFile` hashes each MiB when the file is chosen, and again when it is sent. A copy in memory would have cost up to 1 GiB for each file.

**Cost.** A file is read twice, and its transfer starts after the first reading.

**A change before the first reading.** Files are hashed in turn, and one that grew while it waited was still sent at its old length. In Firefox a slice ends at the old size, and `size` and `lastModified`
never change, but `stream()` reads to the real end. So the hashing now reads the stream and compares its length, and files of up to 8 MiB wait only for each other.
A file that is rewritten at exactly its old length before its turn is sent whole in the new version; Firefox gives a page no way to notice that. `outgoing-file.test.js` has the expected failure.
A rewrite at the same length during the transfer fails it, which `firefox.test.js` shows with 64 MiB.

**Tests.** `firefox.test.js` and `outgoing-file.test.js`.

## A command's file input

**How it showed.** `call dial --input - < FILE` exited with 0, although the desk kept nothing of a document, and played 0.7 s of a recording of 30 s.

**Cause.** Every polled frame counted as read.

**Fix.** A page confirms no reliable frame outside its chat. It hangs up instead, and names `--send-file`.

The first fix accepted reliable media up to 3 s ahead of real time, so a recording of 2 s was still confirmed and cut off. Pacing it lost: the playout also skips late media, so no receipt would be true.

**Cost.** A program that sends its own data frames beside live media can no longer call a page. Nor can a live encoder's pipe with `--input-mode file`.

**Test.** "a command whose input a desk cannot keep fails" in `call-conversation.test.js`.
