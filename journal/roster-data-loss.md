# Detecting a roster that has lost its data

## Problem

A node that was started in another directory created a new database and served, so removed tickets played. So did three
nodes that were replaced one after another without a recovery. Yet a first start must work without a flag. An empty
database does not say which of these it is, so the evidence has to be elsewhere.

## Where the evidence is

| Option | Assessment |
| --- | --- |
| A marker file beside the key | Missed when only the key and manifest are copied |
| A token from `key create` that the first start consumes | Refuses every existing key, and every key that is copied to its host before the first start |
| Clients remember the roster's identity | Covers restored backups in part, but needs state in every client, and a new client believes anything |
| A line in the key file | Chosen. It travels with the key, and readers already ignore text around a record |

A key that cannot be marked counts as used, since a container with a read-only key and no volume is exactly the fault. New keys
cannot know of their predecessors, so the manifest counts changes of the roster. Two changes without a recovery between them are
refused even if the old databases are present: the membership between them may have served on nodes that are gone.

`--accept-data-loss` writes to the database and exits. A flag that also served would stay in a unit file and accept the next loss.

## After the loss

Accepting is not enough. A readmitted subscriber holds serial 2, the empty roster reads 0, and the repeated removal revokes 1: confirmed,
and without effect. The acceptance therefore stores the Unix time as the least serial that a removal revokes. Incarnations
start at the Unix time for the same reason, since relays and viewers remember the lost numbers.

## The file

After a one-phase commit, redb takes a damaged page for an interrupted commit and rolls it back. With two-phase commits it refuses
the file, for a second fsync in each commit. Zeroing each changed page lost the removal before, and does not now. A moved or
replaced file is detected by its inode after each commit. The node then exits, because the file at the path may be older.

## Checks

The model wipes any two of three nodes (40,003 states; three wipes, 2,401,999 states, run once) and finds no majority that hides a
confirmed removal. With wiped nodes that take themselves for new, it finds one. At first every wipe in the model was a detected one, and the
planted one-round recovery no longer failed: the refusal masked it. Wipes of a minority now stand for restored backups again.

## Known limits

- Restored backups went unnoticed with this design alone; see [the later fix](bug-restored-roster-database.md).
- A key that has run only under format version 1 is unmarked until its first start with version 2.
- Two accepted losses within seconds could leave a ticket's serial above the second value, until [this fix](bug-recovery-from-lists.md).
