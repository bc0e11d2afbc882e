# Local lists: who decides, and how they are written

## The roster decides

Commands took "removed" from the local list, so any directory that lacked a removal readmitted the subscriber. Now the
roster's record decides, and the list matters in two cases only: where the roster has no record (tickets of the release
0.1.0, or lost data), and for an interrupted issue.

Recording issuance in the roster created a new fault: an import that is killed after the roster's write, and before its
output exists, would skip those rows when repeated. A delivery flag in the roster would need a second majority write and a
state that any administrator could misread. The list marks rows as undelivered before the issue instead. The cost: a repetition
from another directory skips them, and needs `--reissue`.

The output is an `O_TMPFILE` until it is complete. A signal handler that deletes a named file would not cover SIGKILL.

## Locks

The directory lock used to be held for a whole command, including output to a pager. Now it covers one read, change and write.
A removal goes to the roster first, and only warns if it then cannot update the list within 2 s.

## Invite lists are overwritten in place

A rename does not reach a listener that sees the list through a bind mount of the file. Also writing the old inode after
the rename was rejected: it works for the first revocation only. Making the listener stop on an unlinked file is safe, but
would end it at every `invite create`. So the list is overwritten in place, after a complete copy has been written beside it,
and the check for an unlinked file remains for lists that are replaced by hand.

## Names

A stored ID is a hash, so the old spelling cannot be recovered. A removal writes the canonical ID and those of the NFC and NFD
forms with the Unicode and Punycode domain, plus every spelling that the list has seen. A plain ASCII address has one ID.

Skipping normalization for those addresses, by itself, in `subscriber sync` of 40,000 rows (release build, one roster node on the
same busy machine, one run each):

| Run | Before, wall and CPU | After |
| --- | --- | --- |
| 40,000 new | 2.8 s, 3.5 s | 1.7 s, 2.6 s |
| 2,000 new, 2,000 removed | 2.2 s, 1.4 s | 1.6 s, 0.7 s |
| No change | 1.7 s, 1.0 s | 1.4 s, 0.7 s |

## Filters

The first row filter compared values in lower case. Variants of a sample export with `active.` and with full-width
letters lost a member silently, which `sync` turns into a removal; values are now folded like names. An empty export,
as a failed one leaves, is refused even with `--yes`.
