# A member whose alias 0.1.0 had removed was shown as active

**Found by** a model tester of the operator's tools.

**How it showed.** Under 0.1.0, one directory added `ada@bücher.example` and another removed her. After `sync --yes`, the first listed her as `active`, and her only ticket was refused.

**Cause.** The check for a removal that may follow a ticket without a serial read only the canonical register, and 0.1.0 had stored the removal under an alias.
A renewal reused the subscriber's own key across such a removal for the same reason.

**Fix.** Both check every pseudonym. No attempt failed. The cost: such members are `unverified` until their renewal, which needs `--public-key` to keep an own key.

**Test.** `removal_of_an_alias_makes_a_listed_ticket_unverified_and_ends_its_own_key`.
