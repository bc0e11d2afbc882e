# A link from between `manifest sign` and `manifest push` did not play

**Found by** a model that tested the operator's tools.

**How it showed.** A new administrator's or membership service's links were short as soon as the manifest beside them listed their issuer. The site follows the nodes, which lacked that
manifest until the push, so the player and `watch` said that the manifest does not list the link's issuer.

**Cause.** `Admin::create_shortener` read the client's newest manifest, which includes one that is only signed.

**Fix.** It reads the manifest that a majority of the roster was last seen to apply. Each node announces its manifest when a link starts, so this takes no round trip. Until the roster has answered,
links are long, and a long link plays with any manifest. The commands therefore decide at their first link, and no longer before they ask the roster.

Fetching the site's own manifest would also cover static hosting, where the operator uploads the file after a push. It was rejected, because every issue would then depend on the site.

**Tests.** `links_from_before_the_push_play_with_the_nodes_manifest` and `links_are_short_only_once_the_manifest_with_their_issuer_is_pushed`.
