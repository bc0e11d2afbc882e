# Short links

**Problem.** A link held the whole ticket in Base32: 1,316 characters with 3 relays, and 3,245 with 43. Mail-merge fields and chat programs cut them. The limit is 250.

Without relays and the organization's key, which the site's manifest has, a ticket still needs two signatures, the issuer's keys, two IDs and two secrets: about 270 bytes, or 360
characters in Base64. So something must be fetched. All figures but the chosen one's are computed.

| Option | Fragment | Outcome |
| --- | --- | --- |
| Each ticket on the site, under a key in the link | About 45 | Rejected. Each issue needs an upload, and the site learns who opens which link |
| One file for each issuer on the site | About 200 | Rejected. It needs no signature, but nothing would carry the file from the operator to the site, and a lost file kills every link |
| The issuers in the manifest, in the clear | About 190 | Rejected. Anyone can fetch a manifest, and a membership credential names its channel, whose ID lets one ask whether it is live |
| The issuers in the manifest, each encrypted under a hash of itself that the link holds | 203, or 207 after a readmission | Chosen. `manifest follow` already carries it, and the page needs no further request |

The 12-byte key also authenticates the manifest: it fixes the credential, whose signature fixes the organization. So `watch` can take the manifest from any source.

The records are an extension of the manifest, which earlier releases pass on. Each manifest keeps the unexpired records of its predecessors, so a restored list of credentials kills no link.
The list stores the finished record. Signing its unsigned entries again would have covered old credentials too, but whoever can edit that file would then get a credential.

`credential create` does not sign a manifest by itself, since that makes a fork in any directory that is behind. Until a manifest lists the issuer, its links are long, and work.

A ticket's seed now has 16 random bytes, like the channel secret and the frame keys. Base64url is not as robust as the Base32 of files, which survives a change of case, but Base32 needs 243 characters.
The last character is always a letter, because programs that detect links drop a final `_`.

**Invites** must need no lookup, which would show a source to one more server. So the link keeps the organization's key, the reporter's credential, and the keys of the two relays at which a call starts.
Its ID and pre-shared key derive from its 32-byte seed. That is under 500 characters with any number of relays. A page uses the manifest that it loads anyway.
