# The ACME client discarded certificates that had been issued

Found by a model that tested administration, and by one that reviewed the code.

**How it showed.** On a full disk, each retry obtained a certificate and discarded it while the old one expired. That spends Let's Encrypt's five a week in 21 minutes.
By the code, so did a failed download or a wrong clock. A restart forgot the backoff, `Retry-After` was ignored, and a deleted `acme/` stopped all renewals.

**Cause.** One function ordered, downloaded and stored, and any error repeated all of it. Its guard was an empty file, which needs no space.

**Fix.** Each stage keeps its result:

- A validated order and its key are kept for 36 h, unless the authority ends the order. A retry only continues it.
- A downloaded certificate is served from memory, and its write is repeated every second. Each write creates the directory.
- No order follows an issuance for 36 h, or for half of the validity if that is less.
- The time of the next order is stored, before each attempt. It honors `Retry-After` up to a week.

A model that tested the fix found that an order whose account the authority had lost was repeated for 36 h. A lasting refusal now ends the order (`order_that_the_authority_has_lost_is_replaced`).

**Cost.** A restart no longer orders at once after the cause of a failure was repaired; the log names the file to delete.
The order and an unstored certificate are only in memory, so each restart on a full disk can still spend one certificate.

**Tests.** `certificate_that_cannot_be_stored_is_served_and_stored_later`, `failed_download_is_repeated_without_another_issuance`,
`delay_that_the_authority_requests_outlasts_a_restart` and `delays_grow_and_outlast_a_restart`. No test runs with a wrong clock.
