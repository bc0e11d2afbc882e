# On FUSE, a remount was a data loss, and gocryptfs took no file

**Found by** a model tester of the operator's tools.

**How it showed.** After a clean stop and a remount of unchanged directories, all roster nodes reported `data-loss`. On gocryptfs, no command could write a file.

**Cause.** [Without birth times](bug-restore-without-birth-times.md), a file's identity is its handle, and a FUSE handle lasts for one mount. gocryptfs refuses `fchmod` on an unlinked file.

**Fix.** Such a file system has nothing that tells a remount from a restored copy, so a roster node refuses it at its start and names the remedy.
A model tester of that fix found that an eviction from the inode cache changes a handle too, so that a running listener refused its invites.
There a confirmation is now bound to the inode and change time of an empty file. A staged file gets a name where it must. No attempt failed.
The cost: a roster of 0.2.0 on such a file system must move, and a killed command can leave a temporary file on gocryptfs.

**Test.** `crates/cli/tests/commands/fuse.rs`, which is skipped where FUSE cannot be mounted.

A model tester of the second fix revived a revoked invite with `rsync --delete`, which left the empty file as it was. A revocation now removes it.
