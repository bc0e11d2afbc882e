# `manifest sign` without the previous manifest hid a data loss

**Found by** a model tester of the operator's tools.

**How it showed.** All hosts were reinstalled with new keys, and the operator had restored only the organization's key and credential list.
`manifest sign --change-roster` wrote version 1 without a warning, no node reported `data-loss`, and a removed ticket played.

**Cause.** A missing file counted as a new organization, whose `roster_generation` 0 lets empty nodes serve.

**Fix.** A missing manifest is refused with `--change-roster`, or if the credential list has an entry. The manual now says to back it up.
Signing with generation 1 instead was rejected: the result would still be a fork that lacks the revocations since the list's backup.

If the credential list was lost too, the files equaled those of a new organization, and the command still signed. It now needs evidence that the key is new:
`organization create` writes `organization.first-version`, which contains its own birth time, and the first signature deletes it. An empty credential list as that evidence
was rejected, since a backup from directly after the creation would have it. Such a backup still passes on a file system without birth times, or as a disk snapshot.

A model tester of that fix restored an old key over a new one, and kept a directory whose key had signed only from a copy. Both passed for new, so the file now names
the public key, and expires after a day (`first_version_marker_is_invalid_for_another_key_or_after_a_day`).

**Cost.** Whoever issues credentials, copies the key or waits for a day before the first manifest must pass `--first-version`.

**Tests.** `sign_refuses_a_missing_manifest_of_an_organization_in_use` and `only_the_directory_of_a_new_organization_signs_a_first_manifest_and_only_once`.
`new_roster_accepts_a_data_loss_after_every_manifest_was_lost` shows the remedy that the error names.
