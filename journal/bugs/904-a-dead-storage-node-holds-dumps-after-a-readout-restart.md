# A dead storage node holds dumps up after a readout process restarts

Status: fixed

**Found by** a model that wrote none of the code, which tried to break recent fixes.

**How it showed.** A storage node that had nothing of any dump was dead. A readout process restarted for 0.2 s during a dump, and a second, overlapping dump reached back `buffer_s` or more. Both stayed unsaved until the node was back. The second lost its first 26 to 150 ms as `overwritten`. Those samples were older than `buffer_s` when the order came, but the ring had them.

**Cause.** The fixes of [863](863-a-timeout-ends-the-search-for-manifests.md) and [871](871-a-restarted-writer-lists-gaps-over-stored-samples.md) caused it: before them both dumps were saved and complete. A restarted writer's search no longer ends when it has found all that its standing orders list. `to_write` then puts off, and does not claim, the old part of a later order.

**Fix.** Standing orders that list what is written are evidence that no manifest has any other sample, apart from those that are still claimed. So a writer that has such a list puts off nothing else,
and its search ends once it has found all of the list. The list outlasts a second restart during the search. After a power cut there is no list, and every storage node must still answer.

**Test.** `Dump.ARestartedWriterNeedsNoDiskThatHasNothingOfIt` and `Dump.ARestartedWriterTakesALaterDumpFromTheRingsWhileItSearches`. An earlier try on real processes gave the second dump 12 s to be saved,
and failed without the restart too. Why was not looked into.

**Cost.** None.
