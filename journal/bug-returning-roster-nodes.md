# Nodes that returned to the roster caused a false data loss

**Found by** a model that followed the operations guide as a newcomer.

**How it showed.** A roster went from five nodes to three, and later back to the same five. The three that had never left reported `data-loss`, so broadcasts paused until the loss was accepted.

**Cause.** The returning hosts kept their first manifest, which lists them, so `blindrelay-hosts start` did not replace it. Its membership has the same hash as the new one, and only an earlier generation.
By the finder's reading, those nodes recover with their old positions and then adopt the new generation, so that the others seem to have been rolled back.

**Fix.** `blindrelay-hosts start` gives a stopped roster node the manifest if its own has a lower version, and the guide's steps copy it too.

**Open.** The nodes still report the loss if a returning one is started by hand from its old manifest. Restarting a recovery when the generation rises may not suffice, since the node may finish it before it has
fetched the manifest. Making the generation part of the links' membership would, but changes the protocol.

**Tests.** `tests/reproductions/operator/repeat-hosts-steps`. `nodes_that_return_with_their_old_manifest_cause_no_data_loss` is expected to fail. With real processes that are started in turn, 11 of 16 runs reported the loss, and none of 48 with the new manifest.
