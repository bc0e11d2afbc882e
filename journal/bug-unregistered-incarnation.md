# An incarnation that the roster lacked blocked all later ones

A model tester of the broadcast ran a publisher whose clock was 2 h ahead, and then accepted a loss of the roster's data. Every
later publisher exited with 7, although none ran. The threat model listed a related case: viewers that the thief of a credential
had admitted with a high number stayed black after the revocation.

**Cause.** Relays and viewers follow only higher incarnations, while a publisher exceeded only the roster's and its own clock.

**Fix.** A publisher that is announced a higher incarnation asks the roster. Every majority has a node that holds a real successor,
so if a majority lacks it, the publisher registers above it with new keys. Without the roster's answer it exits as before.

A viewer drops its lower bound 11 s after the revocation of the incarnation that set it. All frames that it accepted are stale
by then, so it can accept none twice. Dropping the bound at once would allow that, because a thief can sign the header of a genuine incarnation.

**Cost** (computed). One more registration, or up to 11 s without frames for the thief's viewers, whose positions then decrease once.

**Tests.** `publisher_exceeds_the_incarnation_of_a_predecessor_that_the_roster_has_lost` and
`viewer_follows_a_lower_incarnation_once_the_frames_of_a_revoked_one_are_stale`.
