# A readmission bound the new ticket to the stolen key

A model tester of the operator's tools removed a subscriber whose own key was stolen. `readmit --link` then wrote a ticket for that
key, and no link, because every issue fell back to the key in the list.

The stored key now ends with the tickets for it: a readmission never uses it, and a renewal only while the listed ticket's serial is not
revoked. That also covers a removal from another directory. A subscriber who keeps their key across a removal needs `--public-key` again.

The test is `own_key_is_kept_by_a_renewal_and_ends_with_a_removal` in `crates/cli/tests/commands/recovery.rs`.

## Another directory dropped the key

Only the list of the issuing directory has a subscriber's own key, so `--reissue` elsewhere wrote a ticket that held a secret, without a warning.

The roster now records that the tickets since the last removal are for an own key. Without that key, `add --reissue` fails, and `import --reissue` skips and names the subscriber.
The issuing directory's `sync` adds the record for tickets of 0.4.0 and after a data loss; until then the fault remains for those.

Storing the key itself lost. It takes 16 registers, which cannot be replaced atomically, and needs authentication, or a roster node could choose the key of a ticket.

It costs one entry for each such subscriber, and one read in a renewal. Test: `reissue_in_another_directory_gives_no_secret_to_a_subscriber_with_an_own_key`.
