# A renewal returned to a subscriber's previous key

**Found by** a model that tested the fixes of `--reissue`. One directory had issued a ticket for a subscriber's own key, and another had changed that key. The first one's yearly `import --reissue` then renewed the old key, without a warning.

**Cause.** A directory asked the roster about own keys only if its list had none, and the roster recorded only that there was one.

**Fix.** The roster also has a count and 20 bits of the current key's hash, in one register. A listed key that differs counts as missing, so the subscriber is skipped and named. A data loss erases that record, and the lists do not restore it.

**Test.** `reissue_does_not_return_to_a_key_that_another_directory_has_changed`.
