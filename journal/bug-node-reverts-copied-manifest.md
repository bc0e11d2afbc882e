# A node overwrote a manifest that was being copied to it

Found by a model tester of the operator's tools.

**How it showed.** With `slow-command > manifest` on each node, every copy exited 0, all five files kept the old version, and
a revoked publisher kept broadcasting.

**Cause.** The node took the empty file for a damaged one, and at once renamed its own manifest over it. The copy continued
into the unlinked inode.

**Fix.** A missing or invalid file is repaired only after 2 s without a change. No delay covers every copy, so the node also
keeps the last eight files that it replaced open, and reads one again when it changes.

**Cost.** Computed: a repair comes 2 s later, and a node holds up to eight more descriptors.

**Test.** `copy_that_continues_after_the_node_has_repaired_its_file_takes_effect` in `crates/cli/tests/commands/manifests.rs`.
