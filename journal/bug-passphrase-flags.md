# A passphrase consumed the media, or encrypted nothing

**Found by** a model tester of the operator's tools.

- `publish --passphrase-file - --input -` sent 0 of 100 frames and exited 0, because a passphrase file is read to its end.
  `call listen`, and `call dial -` with its invite, had the same mistake. They now exit 2 before reading anything.
  Test: `standard_input_serves_only_one_purpose`.
- `organization create --passphrase-file FILE` wrote an unencrypted key without a word, because that global flag only opens files. It now warns and
  names `--new-passphrase-file`. It does not fail, since scripts pass the global flag to every command.
  Test: `passphrase_that_does_not_encrypt_the_organization_key_causes_a_warning`.

No attempt failed, and the fixes cost nothing.
