# A command that started while its nodes restarted gave up at once

**Found by** a model that ran earlier checks on 0.5.

**How it showed.** A worker with `--timeout 30` exited with 1 within a second.

**Cause.** A client whose nodes have never answered takes their addresses for mistyped, and tries each once.

**Fix.** The commands wait for their `--timeout` if the connection is refused or has no route. A wrong name, certificate or protocol still fails at once. Programs on the libraries keep their documented default.

**Second fix.** An independent check under faults, by a model, found that a paused node still got only one try of 3 to 6 s. Silence now counts too.

**Cost.** A mistyped port, an address at which nothing answers, or a cluster that nobody has started, fails only after 30 s.

**Test.** `test_a_command_waits_for_nodes_that_restart` and `test_a_command_waits_for_a_node_that_is_paused` in `tests/commands/test_command_outcomes.py`.
