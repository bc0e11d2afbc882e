//! Reports the removals of a subscriber list that the roster has lost.

pub use blindrelay_client::admin::count_lost_removals;
use blindrelay_client::store::SubscriberList;

use crate::output::format_count;

/// Describes the loss of `removal_count` removals of `list`, with the remedy.
pub fn describe_rollback(list: &SubscriberList, removal_count: usize) -> String {
    format!(
        "the roster has lost {} from {}, so removed tickets may play; run `subscriber sync` in every administrator's \
         directory, with --record-local-list after an accepted data loss",
        format_count(removal_count, "removal"),
        list.channel_name
    )
}
