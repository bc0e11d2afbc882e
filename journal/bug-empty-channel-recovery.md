# A channel without subscribers could not be recovered

A model that tested the operator's commands found it.

**How it showed.** After a data loss, `sync --record-local-list` refused the export of a channel whose subscribers were all removed. So their removals could not be restored.

**Cause.** An empty export always counted as a failed one.

**Fix.** With that flag, it is refused only if it would remove a subscriber.

**Test.** `list_without_subscribers_is_recorded_with_an_empty_export`.
