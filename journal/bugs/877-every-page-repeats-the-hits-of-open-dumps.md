# Every page repeats the hits of open dumps

Status: fixed

**Found by** a model that wrote none of the code, which tested the edges of what is allowed.

**How it showed.** Sixteen dumps with 1,300 hits each made every page over 200 KB. The log filled disks of 400 MB, and took the dumps' room.

**Cause.** `OpenDump` has the whole decision, so that a dump pins no page. Admission reckons a few KiB for a page.

**Fix.** A page's state leaves out the hits of a dump that has more than 16, and names the last page that has them. They are stated again when a dump is accepted, when that page is freed, and every 1,024 pages.
A trigger node that starts reads that page, as it does the configuration's. Pinning the page of acceptance was simpler, but would keep the log for all the hours of draining.

**Test.** `test_pages_do_not_grow_with_the_hits_of_open_dumps` and `Dumps.KeepTheirHitsWithoutRepeatingThem`.

**Cost.** Two fields in version 5 of the page. If all copies of that page are lost, and then every trigger node that has read it, the dump's record has its modules and samples but no hits. The leader logs that, and still knows a retry.
