# Every page repeats the hits of open dumps

Status: open

**Found by** a model that wrote none of the code, which tested the edges of what is allowed.

**How it showed.** Sixteen dumps with 1,300 hits each made every page over 200 KB. The log filled disks of 400 MB, and took the dumps' room.

**Cause.** `OpenDump` has the whole decision, so that a dump pins no page. Admission reckons a few KiB for a page.

**Fix.** None was tried. The state could name a page that has the decisions, which is restated before the log is freed, as the configuration is.

**Test.** `test_pages_do_not_grow_with_the_hits_of_open_dumps`, which is expected to fail.
