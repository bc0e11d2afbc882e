# After the renewal of an encrypted reporter credential, every command failed without a remedy

**Found by** a model tester of the operator's tools. The manual promised the state `other-credential`, but an encrypted list cannot be read without
the old credential. Replacing the list automatically would destroy it when the wrong credential is passed by mistake. So the commands still exit with 2,
and now name the cause and the remedy. Test: `encrypted_list_of_a_replaced_credential_gets_a_remedy_that_works`. The fix costs nothing.

The same tester found that `invite list` with a renewed, encrypted credential encrypted the old credential's plain list, so that its listener could not start. A list with another
credential's invites is no longer encrypted by reading it. Test: `reading_with_a_renewed_credential_leaves_the_list_usable_with_the_old_one`.
