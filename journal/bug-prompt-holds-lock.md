# A passphrase prompt held the directory's lock

**Found by** a model tester.

**How it showed.** While `credential create --encrypt` waited for the new passphrase, commands that write to the directory failed, `credential revoke` among them.

**Cause.** It locked the credential list before it encrypted the new file.

**Fix.** It stages the encrypted file first, and then locks and reads the list. No attempt failed. The cost is a second read of the list.

**Test.** `directory_is_not_locked_while_a_new_passphrase_is_read`.
