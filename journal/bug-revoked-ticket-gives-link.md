# A revoked administrator's ticket still gave a link

**Found by** a model that checked the membership service against the promises.

**How it showed.** An administrator had renewed an expired subscriber, and was then revoked. `subscriber list` said `expired`, but the service returned a link with the void ticket's expiry, and it played.

**Cause.** `read_ticket_expiries` read the renewals of all issuers, where the commands leave out the revoked ones.

**Fix.** A revoked issuer's ticket counts as expired. Leaving it out would have been worse: a subscriber without any expiry passes for one of 0.2.0, whose link has no limit.
An earlier ticket of another administrator still sets the limit, unless a removal has followed it.

**Limit.** A link that the service has already returned is signed by the service, and ends only with its expiry, a replacement or a removal.

**Open.** The service remembers the tickets of one replacement. If those are all from the revoked administrator, it does not find another's from before an earlier replacement, and refuses the link until the reissue
that follows a revocation. Remembering the longer limit instead [failed in the mirror case](bug-link-loses-expiry-in-recovery.md#a-shorter-ticket-shortened-the-link), and remembering all would let a member's entries grow.
`limit_outlasts_two_replacements_and_the_revocation_of_a_renewal_between_them` is expected to fail.

**Test.** `ticket_of_a_revoked_administrator_gives_no_link`.
