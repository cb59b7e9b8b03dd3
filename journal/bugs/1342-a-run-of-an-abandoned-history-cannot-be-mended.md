# A run of an abandoned history cannot be mended

Status: open

**Found by** a model that wrote none of the code, trying the operator's tools.

**How it showed.** Run 2 was archived after a backup, which was then restored. The scrub found its manifest damaged in one folder, and named `pluck archive --run 2`. That said that there is no run 2.

**Cause,** by reading. The scrub takes all of the cluster's volumes, and the command only those of the present history.

**Fix.** Not tried.

**Test.** `test_a_run_of_an_abandoned_history_is_mended` is expected to fail.
