# The history enters a command that changed nothing as if it had

Status: fixed

**Found by** a model that wrote none of the code. After the reinstatement of a node that was never retired, the history says that it "was reinstated". The entry of `apply` does not say what changed.

**Cause.** `describe_command` saw only the command, and not the state before it. A second leader that tells of a repeated command no longer has that state.

**Fix.** The entry is worded from the state before the command. It says if nothing changed, and what `apply` changed. A second leader adds "unless that was so already", and its entry gives way to the first leader's.

**Cost.** Those entries have other texts.

**Test.** `test_a_command_that_changes_nothing_is_not_said_to` in `test_history.py`. The second leader's wording has no test.
