# A readmission bound the new ticket to the stolen key

A model tester of the operator's tools removed a subscriber whose own key was stolen. `readmit --link` then wrote a ticket for that
key, and no link, because every issue fell back to the key in the list.

The stored key now ends with the tickets for it: a readmission never uses it, and a renewal only while the listed ticket's serial is not
revoked. That also covers a removal from another directory. A subscriber who keeps their key across a removal needs `--public-key` again.

The test is `own_key_is_kept_by_a_renewal_and_ends_with_a_removal` in `crates/cli/tests/commands/recovery.rs`.

**Open.** Only the list of the issuing directory has a subscriber's own key. `subscriber import --reissue` in another directory therefore writes a ticket that holds
a secret key, without a warning. The expected failure `reissue_in_another_directory_keeps_a_subscribers_own_key` shows it.
