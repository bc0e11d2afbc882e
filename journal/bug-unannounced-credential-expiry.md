# Nodes did not announce the expiry of their credentials

Found by a model that tested administration.

**How it showed.** A running enrolled relay or distributor logged nothing in its credential's last 30 days, and the relay had no metric for the alert. All enrolled relays then exited together.

**Cause.** The repeated warning was a task of the Tokio runtime, which nodes and `manifest follow` do not have.

**Fix.** The loop that watches a node's manifest also checks its credential every hour, and exports the expiry. `manifest follow` logs the same for a monitor's credential.

**Test.** `enrolled_relay_logs_and_exports_the_expiry_of_its_credential`.
