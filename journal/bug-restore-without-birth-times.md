# Without birth times, a restored backup passed for the original

**Found by** a model tester of the operator's tools. On ext4 with 128-byte inodes, `rm -r` and `cp -a` reuse the inode numbers. A revoked invite
then connected, and in some runs a restored roster served a removed ticket.

`FileIdentity` used zero for a missing birth time, which left only the inode number. It now uses a hash of the file handle, which includes the inode's
generation. Test: `file_handle_survives_a_rename_and_differs_for_a_file_that_reuses_the_inode`, which needs the new function; the tester's script,
which mounts such a file system, failed before the fix and passes 3 of 3 runs with it.

No attempt failed. **Cost:** on a file system with neither, node keys, roster databases and invites are refused, with a message that names the remedy.
