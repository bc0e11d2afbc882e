# A call's change of rendition wrote wrong pictures

**Found by** a model tester of the media connectors.

**How it showed.** With open GOPs, each change wrote one or two leading pictures of the new rendition, which decoded wrongly and were not counted.

**Cause.** A call sends every rendition as the first, and all had the same picture indexes. So the receiver took the new keyframe for consecutive.

**Fix.** Each rendition's index starts 8,192 above the previous one's, so a change looks like a loss, and the leading pictures are omitted and counted.
Indexes of renditions with different frame rates drift, and meet at one change in 65,536 (computed).

**Test.** `change_of_rendition_in_a_call_omits_the_leading_pictures`, in which 11 of 90 pictures were wrong.
