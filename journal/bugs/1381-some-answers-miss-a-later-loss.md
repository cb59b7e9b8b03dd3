# Some answers miss a loss that came after `saved`

Status: fixed

**Found by** a model that wrote none of the code, as part of [950](950-list-calls-lost-records-complete.md). It is what [1083](1083-a-retry-does-not-hear-of-a-later-loss.md) and [1382](1382-list-forgets-an-accepted-loss.md) leave.

**How it shows.** Both copies of a saved record's pack are lost. The libraries' readers of entries alone still call it complete, and so does the web page's search.
So does the retry of a dump, and that of any record once its volume is archived or its run released. Only the first was shown, and the rest is from reading the code.

**Cause.** These answer from the log's entries, which tell how a record was saved. The audit names no dumps, since dumps that overlap share manifests, and it leaves out archived volumes.

**Fix.** Every head names the suspects, and every reader of entries opens their packs. The audit names the dumps that need a lost blob, and the log keeps the damaged records of archived volumes. See [the design](../later-losses.md), which also says what format 5 lacks.

**Tests.** In `test_commands_say_only_what_holds.py`: `test_a_library_and_the_page_tell_of_a_loss_that_the_cluster_knows`, which was expected to fail, and `test_a_dump_that_has_lost_a_pack_is_never_called_complete_again`. `LaterLossesTest` has the cases.
