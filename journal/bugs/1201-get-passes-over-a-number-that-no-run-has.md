# `get --all-runs` passes over a number that no run has

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** `pluck get --all-runs 1 99999` exited with 0. The manual says 1 if a number has no record.

**Cause.** The check was left out for searches across runs, since no single run need have every number.

**Fix.** Each number must have a record in some run.

**Cost.** Numbers that were not printed take a second search.

**Test.** `test_get_names_a_number_that_no_run_has` in `test_commands_say_only_what_holds.py`.
