# Viewers of another zone lost their video for their own links' queues

**Found by** a model that traced random schedule 2000009100012.

**How it showed.** Four viewers moved to another zone's relay, over links of three times the stream's rate. Nothing limited the link between the zones, yet they had no picture for 5 to 7 s.

**Cause.** A slow start of remote viewers ends in an overflow if their mean queue delay exceeds 15 ms. Each resumption's backlog queues at the viewer's own bottleneck, and that counted too. An overflow withholds the video for at least 10 s.

**Fix.** A link's delay counts only if the link takes a small share of its bottleneck, which was already the condition for its votes.

**Test.** `queues_of_their_own_links_do_not_cost_remote_viewers_their_video`. With two times of the failure and six seeds each, 4 of 12 runs missed P5 before, and none does now.
