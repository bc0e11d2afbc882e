# A relay with two sources was counted twice

An existing simulator test showed it after unrelated changes of timing.

**How it showed.** The publisher's figure was 484 for about 325 viewers, in some seconds after it had briefly doubted its relay and fed a second one too.

**Cause.** A relay answered whichever source had delivered its newest bundle. Two sources deliver in turn, so both got answers, and each counts one for 2.5 s.

**Fix.** A relay keeps answering one source while that asks and delivers. When it changes, it sends the previous one an empty summary.

**Test.** `flood_of_questions_on_a_narrow_link_delays_no_frame_or_join`, seed 2.
