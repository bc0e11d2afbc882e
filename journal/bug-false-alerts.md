# Alerts, metrics and the channel's state were wrong

**Found by** model testers of the operator's tools and of the network. The tests are in `crates/cli/tests/commands/monitoring.rs`, except the third.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| A healthy standby fired a critical alert | The rule and the `serving` gauge knew one healthy state, and `/health` two | `standby_fires_no_alert`, `standby_is_serving_and_reports_its_silent_input_and_its_expiry` |
| `EncoderStopped` and `SocketBufferFull` missed their first event | Their series did not exist before it. They now start with the process | The same, and `every_query_has_data_and_each_failure_fires_its_alert` |
| `ViewerLossHigh` could never fire | The metric was the repair's estimate, which ends at the rule's 25%. It and `uplink_loss_ratio` now report all loss | `total_loss_is_not_limited_to_what_repair_covers` |
| A running publisher or listener got no warning of its credential's expiry | It was checked only at the start. It now has a daily warning, a metric and an alert | `running_commands_warn_when_their_credential_begins_to_expire` |
| A publisher that started during an outage was `offline` | Roster nodes reported only registered publishers | `publisher_that_starts_during_an_outage_is_not_offline` |
| `publish --metrics` panicked on an address in use | The failed bind dropped a runtime inside another | `publisher_names_a_metrics_address_that_is_in_use` |

No attempt failed. **Cost:** a publisher that starts before its encoder fires `EncoderStopped`, for at most 15 minutes.
