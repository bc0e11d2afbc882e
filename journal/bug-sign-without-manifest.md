# `manifest sign` without the previous manifest hid a data loss

**Found by** a model tester of the operator's tools.

**How it showed.** All hosts were reinstalled with new keys, and the operator had restored only the organization's key and credential list.
`manifest sign --change-roster` wrote version 1 without a warning, no node reported `data-loss`, and a removed ticket played.

**Cause.** A missing file counted as a new organization, whose `roster_generation` 0 lets empty nodes serve.

**Fix.** A missing manifest is refused with `--change-roster`, or if the credential list has an entry. The manual now says to back it up.
Signing with generation 1 instead was rejected: the result would still be a fork that lacks the revocations since the list's backup.

**Cost.** Whoever issues credentials before the first manifest must pass `--first-version`. If the credential list is lost too and `--change-roster`
is omitted, the files equal those of a new organization, and the command still signs.

**Test.** `sign_refuses_a_missing_manifest_of_an_organization_in_use`.
