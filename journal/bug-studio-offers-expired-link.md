# An open studio waited for a guest whose link had expired

**Found by** a model that tested the pages.

**How it showed.** Seven days after the link's creation, the studio still said "Not here yet", and offered to copy the link.

**Cause.** The page compared the expiry only when it loaded its invite.

**Fix.** It compares it at each update of the view, says so, and hides the link. The messages stay until the editor revokes it.

**Test.** "an open studio says that its guest's link has expired…" in `studio-guest.test.js`.
