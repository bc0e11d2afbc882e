# An import exceeded the list's limit after it had issued everything

A model tester of the operator's tools imported 675,000 long addresses. The command wrote every ticket, exited with 1, and left all of them
`undelivered`. The size check ran on the entries without their expiry, which the delivery adds.

The first write now reserves 64 characters for each undelivered entry, also those of concurrent commands. The cost, computed, is
that an import near the limit is refused up to 42 characters per row too early; smaller imports still fit.

The test is `issue_is_refused_if_its_deliveries_would_exceed_the_size_limit` in `crates/cli/src/commands/subscriber/store.rs`.
