# A backup that overwrote a roster node's key hid the loss of its database

Found by a model that tested the operator's tools.

**How it showed.** The databases were lost, and a backup from before the first start was restored with `cp -a` over the existing `node.key`.
Every node reported `serving`, and a removed ticket played.

**Cause.** Only the very file that `key create` wrote may start a new roster, and its first start appended a mark. `cp` writes into an existing file,
which removed the mark and kept the inode and the birth time.

**Fix.** A start appends the mark, which also reaches hard links, and then replaces the original with a copy. No later write can make that the original again.
A key that an earlier release marked is replaced at its next start. A key that cannot be replaced, such as a single mounted file, gets the extended
attribute `user.blindrelay.used`. If its file system has no such attributes either, the fault remains, and the node logs a warning.

**Tests.** `unused_backup_that_overwrites_the_key_does_not_serve` and `unused_backup_that_overwrites_a_mounted_key_does_not_serve`.
The expected failure `unused_backup_that_overwrites_a_mounted_key_without_attributes_does_not_serve` shows what remains.
