# A retry does not hear of a loss that came after `saved`

Status: open

**Found by** a model that wrote none of the code, as part of [950](950-list-calls-lost-records-complete.md).

**How it shows.** Both copies of a saved record's pack are lost, and `data_lost` stands. A retry of its decision is answered as the first attempt was, with `complete`.
The libraries' readers of entries alone give the same.

**Cause.** Only the monitor finds such losses, and the leader answers from its index of keys and the log's entries.

**Fix.** Not tried. The monitor would have to name the triggers to the leader, and take that back when a disk returns. It now counts only packs.

**Test.** `test_a_retry_hears_of_a_loss_that_the_cluster_knows` in `test_commands_say_only_what_holds.py` is expected to fail.
