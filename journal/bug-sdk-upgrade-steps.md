# The upgrade steps omitted SDK programs and earlier data losses

A model tester of upgrades followed CHANGELOG.md with programs written for 0.1.0 and 0.2.0, and found three missing steps, which it now has.

| What showed | Why the product cannot do the step itself |
| --- | --- |
| `call listen` refused every new invite that a program made with `create_invite` and `InviteList::save` | `save` has no credential, and cannot tell a new entry from a restored one. The program must record the confirmation |
| A ticket that the SDK of 0.1.0 issued as a readmission stayed suspended after `sync --yes` | Without an entry in a list, nothing shows that it was a readmission and not an import that lacked the removal |
| After a data loss under 0.2.0, a readmitted member's replaced ticket still played | Neither the roster nor a list of 0.2.0 kept the voided serial |

No code changed, so there is no new test.
