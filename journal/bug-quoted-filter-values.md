# A space before a quote made `remove --where` remove everyone

**Found by** a model tester of the operator's tools: `--where 'status != "active"'` matched every row, and the command exited with 0.

CSV keeps the quotes of a value that follows a space, in a filter and in a file. Filters now ignore quotes of any kind around both.
Test: `quotes_around_a_value_make_no_difference_to_a_filter`. No attempt failed, and the fix costs nothing.
