# A page confirmed data that was changed or discarded

**Found by** a model that tested the clients.

## A changed file in Firefox

**How it showed.** A source saved a document again while it waited to be accepted. The desk got the start of the new version, as "Received and verified".

**Cause.** The page relied on the browser to refuse a changed file, as Chromium does. Firefox reads the new bytes, up to the old size.

**Fix.** `OutgoingFile` hashes each MiB when the file is chosen, and again when it is sent. A copy in memory would have cost up to 1 GiB for each file.

**Cost.** A file is read twice, and its transfer starts after the first reading. Files are hashed in turn, so a change within the seconds that an earlier large file takes can go unnoticed in Firefox.

**Test.** `firefox.test.js`.

## A command's file input

**How it showed.** `call dial --input - < FILE` exited with 0, although the desk kept nothing of a document, and played 0.7 s of a recording of 30 s.

**Cause.** Every polled frame counted as read.

**Fix.** A page confirms no data frame outside its chat, and no reliable media that is over 3 s ahead of real time. It hangs up instead, and names `--send-file`.

**Cost.** A program that sends its own data frames beside live media can no longer call a page. A recording under 3 s is still confirmed without being played whole.

**Test.** "a command whose input a desk cannot keep fails" in `call-conversation.test.js`.
