# `manifest follow` reverted a newer manifest on the site

Found by a model that tested administration.

**How it showed.** All nodes had moved, and the operator copied the new manifest to the site. The follower replaced it with its own, and logged no warning.

**Cause.** It read only its own file, and a fetch without any answer looked like one without news.

**Fix.** It merges the sites' files before each write, so it also finds the moved nodes. It warns when no node answers.

**Test.** `follower_that_reaches_no_node_warns_and_keeps_a_newer_manifest_of_the_site`.
