# Revoked invites after a restore

## Problem

`invite revoke` deleted the entry from `reporter.invites`, its only record. A backup of that file accepted the invite again, in a
running listener too.

## Options

| Option | Assessment |
| --- | --- |
| Record revocations in the roster | The only one that survives the loss of the disk. But a listener would have to reach a roster majority before it accepts a call, or else fail open. Thousands of reporters' laptops would get write access to the store on which P3 depends, and roster nodes would learn their addresses and when they revoke. Not built |
| Detect a restore by the file's change time | `chown`, container images and secret stores change it too, and each would stop all calls. Not built |
| A second list of revoked IDs | A restore of the directory replaces it as well. Not built |
| One empty file for each revocation | Chosen. A restore replaces files and deletes none, so these outlast the restore of the list or of the whole directory |

What remains is a backup that is restored into an empty directory, and a listener that sees the list alone through a mount.
No local state can know of a later revocation there.
