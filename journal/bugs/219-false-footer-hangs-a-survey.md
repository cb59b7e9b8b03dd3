# A footer with a wrong offset keeps a node from naming its newest page

Status: fixed

**Found by** the fuzzer.

**How it showed.** A segment's footer had a good seal, but a wrong offset for the newest page. The node never answered the search for the log's end. Such a footer takes a forged seal, so no disk is likely to show it.

**Cause.** Read from the code. The read failed and the copy was dropped. The scan found it again, but the node went on locating it by the footer.

**Fix.** After a scan, a segment that has lost a copy is located by what the scan found, and no longer by its footer.

**Test.** `Locating.GoesByTheScanWhereASealedFooterMisplacesAPage`, and the fuzz target `segment`.

**Cost.** A damaged segment's places stay in memory.
