# A search for incomplete records skips a run with lost packs

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** With a pack lost and the alarm up, `list --incomplete` named its records, but `list --all-runs --incomplete` gave none.

**Cause.** The runs were chosen by the log alone, which calls those records complete.

**Fix.** While a loss is known, that filter rules out no run.

**Cost.** Such a search then opens the packs of every run.

**Test.** `test_list_tells_of_a_loss_that_the_cluster_knows`.
