# The history enters a command that changed nothing as if it had

Status: open

**Found by** a model that wrote none of the code. After the reinstatement of a node that was never retired, the history says that it "was reinstated". The entry of `apply` does not say what changed.

**Cause.** `describe_command` sees only the command, and not the state before it. A second leader that tells of a repeated command no longer has that state.

**Test.** `test_a_command_that_changes_nothing_is_not_said_to` is expected to fail.
