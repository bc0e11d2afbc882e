# Restored, foreign and overwritten roster databases served

Restored backups were a known limit. Model testers of the roster and of the operator's tools found the rest.

## How it showed

In each case a confirmed removal was lost, and no node reported `data-loss`.

| Trigger | What detects it now |
| --- | --- |
| A backup of `roster.redb` on a majority; a flipped bit that selects redb's previous commit | The commit count |
| A backup of a node's directory, also from when the node was the whole roster | The marker's identity |
| A backup of a directory of 0.1.0 or 0.2.0, restored with its times | A modification time before the file's birth time. So an upgrade on such a copy counts as lost too |
| Disk snapshots of a majority, while another node has seen a later write | The peers' positions |
| Another organization's database | Its manifests; the node does not start |
| `cp` over the open file | redb's super-header, compared before each transaction |
| The running node's directory replaced by a copy | An absolute path; the relative one followed the old directory |
| A key restored from a read-only mount, or from before its first start, without a database | The key file's identity, which [ends at the first start](bug-restored-key-in-place.md) |

## Cause

All evidence about a database was inside it, except for one line in the key file, whose absence counted as proof of a first start.

## Fix

An empty file `roster.redb.commit-N` is renamed after each commit and before the acknowledgement. The database records N, and that file's
inode and birth time, which no copy reproduces. If they do not match, the database is merged but counts as lost. It leaves the marker alone
until it has recovered, so the right file can still be put back. `key create` writes the key file's own identity into it, and only that file
starts a new roster. Each node also stores how far every peer has written, and a node that is behind that counts as lost.

Rejected without a build:

- A count in the key file: keys may be read-only, and are restored with their directory.
- A count in the marker's contents: `cp` over the directory would restore it and keep the inode. With the count in the name, the newer name stays.
- The change time of a file: `chown -R` would look like a restore.
- The peers' checkpoints as evidence: they cover entries that were never on disk, so a power loss would look like a rollback.

## What no fix covers

Let a removal be stored on a majority M. Roll each disk of M back below its file system, to a time after which no other node heard of a write by M.
Every node is now in a state that also occurs without the removal, after a plain power loss. The roster must serve in that history, and cannot
tell the two apart. With one node, every disk snapshot is such a rollback. So is a backup of 0.2.0 that is copied into an empty directory without its modification times: its contents and the order of its times are those of an upgrade.

Publishers, subscriber lists and the members of a later roster may know more: see [bug-roster-disk-snapshots.md](bug-roster-disk-snapshots.md).

## Cost

Computed: a rename and a directory fsync for each commit, after redb's two fsyncs, and up to four commits a second for each peer whose log
grows. A copied directory or key cannot be told from a restored one, so moving the only node, or a majority at once, needs `--accept-data-loss`.
So does a new roster whose keys were copied. Stored format 3.

## Tests

`restored_directory_of_the_release_does_not_serve`;
`restores.rs` and `rollbacks.rs` in `crates/roster/tests/roster/`; `backup_of_a_directory_from_before_or_after_the_first_start_does_not_serve`
and `node_exits_when_its_directory_is_replaced`.
