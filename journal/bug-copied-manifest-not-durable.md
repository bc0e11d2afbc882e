# A push confirmed a manifest that was not on the node's disk

**Found by** a model tester of the operator's tools. The manual copies the manifest to a new node. After a power loss 10 s after `manifest push` had
exited with 0, that file was empty and the node did not start.

A node synchronized only the files that it wrote itself. It now reports a file as stored only after it has synchronized that state of it, and its directory.
Test: `copied_manifest_is_confirmed_only_once_it_is_durable`. No attempt failed. **Cost:** two `fsync` calls at a start and after each change.

A model tester of this fix found that the retry after a failed `fsync` succeeded without writing anything. The retry now writes the file anew. Only the tester's script, which needs a full thin disk, covers that.
