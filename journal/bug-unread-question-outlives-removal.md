# A removed subscriber's question was listed later

**Found by** a model that checked a record against the promises.

**How it showed.** The studio's list was full, a troll's question was queued, and the troll was removed. When the editor cleared the list 8 s later, the question appeared. It did so too after "Take questions" was unchecked.

**Cause.** The publisher kept up to five pulled questions of each distributor until the application took them, and only a distributor checks tickets.

**Fix.** An unread question is offered for 2 s, and none while questions are closed. It is still queued, so the next pull brings it back with a new check. Its entry stays meanwhile, because
an application that is slow to store it confirms it later, and must not get it twice.

**Cost.** An application that takes none makes each distributor send up to five questions every 2.5 s.

**Test.** `unread_question_is_not_shown_after_its_removal_or_while_questions_are_closed`. `late_confirmation_of_a_question_is_not_followed_by_a_repeat` guards the kept entry.
