# `manifest follow` reverted a newer manifest on the site

Found by a model that tested administration.

**How it showed.** All nodes had moved, and the operator copied the new manifest to the site. The follower replaced it with its own, and logged no warning.

**Cause.** It read only its own file, and a fetch without any answer looked like one without news.

**Fix.** When no node answers, it warns and merges the sites' files, so it also finds the moved nodes.

A first version always merged them. A model that tested it copied a wrong manifest to the site and never pushed it, and the site then ignored every later push.

**Tests.** `follower_that_reaches_no_node_warns_and_keeps_a_newer_manifest_of_the_site` and `site_returns_to_the_clusters_manifest_after_a_copy_that_is_not_pushed`.
