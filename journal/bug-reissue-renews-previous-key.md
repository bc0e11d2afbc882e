# A renewal returned to a subscriber's previous key

**Found by** a model that tested the fixes of `--reissue`. One directory had issued a ticket for a subscriber's own key, and another had changed that key. The first one's yearly `import --reissue` then renewed the old key, without a warning.

**Cause.** A directory asked the roster about own keys only if its list had none, and the roster recorded only that there was one.

**Fix.** The roster also has a count and 20 bits of the current key's hash, in one register. A listed key that differs counts as missing, so the subscriber is skipped and named.

**Test.** `reissue_does_not_return_to_a_key_that_another_directory_has_changed`.

## After a data loss

A model that tested the recovery found two more ways to a ticket that ignores the current key.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After the whole recovery, `import --reissue` renewed the replaced key | The loss had erased the count, and no list knows which of two keys is newer | Each list records its key. If they differ, a key from before the loss, or from 0.4.0, must be given again |
| After the site had resent an activation, it issued a ticket with a secret, without a warning | The service revokes the serials from before the loss, and any revoked serial counted as a removal, which ends the key | Only an administrator's removal or readmission ends it. The subscriber is skipped and named |

Restoring one key, and marking a conflict when a list finds another, would miss two lists that are recorded at once. So the roster keeps the highest fingerprint and the highest complement, which need no read.
They cost two entries for each subscriber with an own key.

**Tests.** `reissue_after_a_data_loss_does_not_return_to_a_replaced_key` and `resent_activation_does_not_make_a_reissue_drop_the_own_key`.

The same model read that `sync` completed an interrupted issue without that check. It now shares the check of `import` (`sync_after_an_interrupted_issue_gives_no_secret_to_a_subscriber_with_an_own_key`).

A model that tested these fixes found that a readmission after a site's lapse, which writes no removal's record, did not end the key. It now records that (`readmission_after_a_lapse_ends_the_own_key`).

**Open.** A `sync` that sees the service's replacement drops the void ticket and its key from the list, so after a later loss no list restores the record, and `--reissue` gives a ticket with a secret.
Keeping the key without its serial would make it pass for one of 0.2.0, which a removal may have ended, so it needs a new list format. Such a subscriber already holds a link with a secret.
`own_key_outlasts_a_replacement_and_a_data_loss` is expected to fail.
