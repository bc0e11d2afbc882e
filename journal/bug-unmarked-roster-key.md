# A key that had served from a read-only mount started an empty roster

**Found by** a model tester of the operator's tools. Such a key got no mark of its use. Once it was writable and the databases were gone, it counted as new, and removed tickets played.

Nothing on the disk tells that state from a first start. So a node now refuses an original key that it cannot mark. A copy never starts a new roster, and still works.
Test: `original_key_that_cannot_be_marked_as_used_runs_no_node`. No attempt failed. **Cost:** a new key that is mounted read-only must be a copy, or be writable for one start.
