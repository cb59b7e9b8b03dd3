# `list` calls a record complete whose pack is known to be lost

Status: open

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** Both copies of a pack were damaged. `verify` named the record and the alarm `data_lost` stood, but `list` called it complete, warned of nothing and exited with 0. `runs` and retries can do the same.

**Likely cause.** `list` reads only the log's entries (`cli/records.cpp`), and does not ask for the losses that the monitor knows.

**Fix.** Not tried yet.

**Test.** `test_list_tells_of_a_loss_that_the_cluster_knows` in `test_commands_say_only_what_holds.py` is expected to fail.
