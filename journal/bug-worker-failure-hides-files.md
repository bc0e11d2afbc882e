# One caller's timestamp stopped a desk, and hid other sources' files

**Found by** a model that tested the pages, with a changed client on the caller's side.

**How it showed.** Audio with a presentation time of 2^60 µs made the desk say "This page has failed". Files that it had confirmed to an earlier source were out of reach. A guest could stop a broadcast in the same way.

**Causes.** WebCodecs throws for a timestamp beyond 2^53, and any exception ends the worker. The page then hid everything but the notice.

**Fix.** All four pages refuse a frame whose time exceeds 2^52 µs, and say so. After any failure of its worker, a desk or a studio keeps the received messages and files below the notice.

**Tests.** "a desk outlasts invalid timestamps, and keeps the received files if its worker fails" in `call-conversation.test.js`, and the third test of `studio-guest.test.js`.
