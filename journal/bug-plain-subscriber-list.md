# A plain subscriber list was accepted for an encrypted one

A model tester of the keys showed this for invite lists, and noted that subscriber lists use the same call. Whoever can write the file
could choose the public key of a renewed ticket without any secret, and the next command encrypted the result.

Plain lists cannot all be refused: `channel create` has no key, and 0.1.0 encrypted nothing. The format version is no evidence, since
the writer chooses it. The roster decides instead. A plain list with entries is used only while its channel is upgraded and not yet marked as
complete, or by `sync --record-local-list`. Its registers never count. `remove` still works, and leaves the file as it is.

The cost: a directory that still has a list of 0.1.0 needs one `sync --record-local-list`.

The test is `plain_subscriber_list_is_neither_used_nor_encrypted_without_a_confirmation` in `crates/cli/tests/commands/states.rs`.
