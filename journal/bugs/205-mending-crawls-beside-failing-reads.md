# Beside a disk that fails its reads, packs were mended at 16 MB/s

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes to the leader.

**How it showed.** Room was short, and a record of 260 MB shared most of its packs with an earlier one. One of three storage disks began to fail its reads. The trigger was saved 2.9 to 4.4 s after its window, where one failure may cost 2 s. Without the fault, and before the fix of [6](006-saved-on-lost-shared-packs.md), that took 0.25 s. With reads that only failed and never hung it took 0.8 to 4.9 s. Nothing was lost.

**Cause.** The fix of [188](188-saved-waits-for-a-disk-that-fails-reads.md) waits half a second for that node in each search (`BlobReader::passes_over`), and `PackMender` has only 8 MiB or 64 packs under way. So the wait grows with the record, until the node has given its copies up.

**Fix.** Once a node has kept one such search waiting in vain, the others do not wait for it for 2 s, if another node has shown its copy. Then it gets
half a second again, so a node that was only slow is heard in the end, also where there is no room for a further copy.

**Test.** `tests/cluster/test_failing_reads_hold_up_no_large_record.py`.

**Cost.** Reasoned: one slow read may cost needless third copies of the packs that are in doubt, for 2 s.
