# A copy of the folder on another machine commands the original

Status: open

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** A running cluster's folder was copied to a machine with another name, id and address. `run stop` there stopped the original's run.

**Likely cause.** A copy is recognised only by finding the original's folder at its old path on the same machine.

**Fix.** Not tried yet.

**Test.** `test_run_stop_in_a_copy_on_another_machine_leaves_the_run_going` in `test_outsiders_cannot_stop_a_cluster.py` is expected to fail.
