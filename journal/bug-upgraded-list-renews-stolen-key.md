# An upgraded list renewed a ticket for a replaced key

Found by a model tester of the operator's tools.

**How it showed.** 0.2.0 issued a ticket for a subscriber's own key. After the upgrade, another directory removed her and readmitted her
with a new key. `import --reissue` in the first directory then wrote a ticket for the stolen key.

**Cause.** An entry of an earlier format has no serial, and [the key's check](bug-readmitted-public-key.md) took that as not revoked.

**Fix.** Such an entry counts as serial 1, so any removal ends its key. A command warns whenever it leaves a listed key out.

**Cost.** A subscriber whom an earlier release readmitted with an own key needs that key once more at the next renewal.

**Test.** `own_key_in_a_list_of_the_release_ends_with_a_removal_from_another_directory`.
