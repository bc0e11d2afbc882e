# A reporter's outage gave a live source's line to a second holder

**Found by** a model tester of calls. After 2.1 s without the reporter's network, a second holder of the invite replaced a source that
had never been silent, in 14 of 16 calls.

**Cause.** The listener counted its own outage as the caller's silence, so whoever was heard first afterwards got the line.

**Fix.** A period of 700 ms or more without an authentic packet from any relay is subtracted from the silence. A suspension is such a
period too. Subtracting, instead of restarting the 2 s, keeps the redial of a crashed source within its 3 s when loss imitates a short outage.

**Considered.** Requiring that the new caller is heard for the whole 2 s needs no knowledge of links, but delays every redial by 2 s.

**Cost.** A redial that overlaps the reporter's outage can find the line busy and exit 3.

**Test.** `outage_of_the_listener_does_not_free_the_line`, on virtual time.
