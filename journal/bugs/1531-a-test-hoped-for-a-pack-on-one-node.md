# 1531: a test hoped for a pack that needs one node

`test_a_disk_that_takes_writes_and_reads_nothing_holds_no_copy` failed in a full run of 7ce9435c, at its premise: that some pack has only one copy beside that on storage-0.
The cluster had stood still for about 5 s while the machine's load was near 90, and the lead moved. All 40 triggers were saved, but in two packs with three copies each.

The test now saves until its premise holds, up to five times. Its assertions are the same. A model that wrote none of it found it as strict.

**That the machine stalled, and not the leader, is likely but not shown.** etcd timed out in the same seconds, and the new leader took 2.9 s to open its log.
