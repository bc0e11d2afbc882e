# The player showed an old slide after its tab was hidden

**Found by** a model tester of the player.

**How it showed.** A slide that arrived while the tab was hidden never appeared: the page showed the previous one as live until the next.

**Cause.** A hidden page discarded each due picture, and counted on the next one.

**Fix.** The newest due picture is kept until it is drawn. No attempt failed. A hidden page holds one more decoded picture.

**Test.** `a slide that arrives while the page is hidden is drawn when the page is shown`, in `player/tests/units.test.js`.
