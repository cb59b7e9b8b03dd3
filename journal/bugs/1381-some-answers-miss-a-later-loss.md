# Some answers miss a loss that came after `saved`

Status: open

**Found by** a model that wrote none of the code, as part of [950](950-list-calls-lost-records-complete.md). It is what [1083](1083-a-retry-does-not-hear-of-a-later-loss.md) and [1382](1382-list-forgets-an-accepted-loss.md) leave.

**How it shows.** Both copies of a saved record's pack are lost. The libraries' readers of entries alone still call it complete, and so does the web page's search.
So does the retry of a dump, and that of any record once its volume is archived or its run released. Only the first was shown, and the rest is from reading the code.

**Cause.** These answer from the log's entries, which tell how a record was saved. The audit names no dumps, since dumps that overlap share manifests, and it leaves out archived volumes.

**Fix.** Not tried. The readers could open the packs while a loss is known, as `list` does. But `read_records` also serves the archiver and `release`, and asking the monitor costs each call 0.75 s while that is silent.

**Test.** `test_a_library_tells_of_a_loss_that_the_cluster_knows` in `test_commands_say_only_what_holds.py` is expected to fail.
