# A short command could exit before it named its carrier

An intermittent failure of `administrator_commands_name_the_carrier_and_a_dead_proxy` showed it, in 2 of 160 runs on saturated CPUs.

**Cause, by reading.** A task prints the notice. If the command's result and the notice are ready together, the runtime polls the command first, and the process then ends.

**Fix.** `block_on` lets the ready tasks run once before it shuts the runtime down. The same load then gave no failure in 400 runs.
