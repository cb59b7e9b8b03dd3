# A disk that took writes and read nothing counted as a copy

Status: fixed

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** Every read of one node failed. It gave up its copies, its partners sent them back, and so on for ever. New packs
went there too. The count was mostly 0 while half of the packs had one readable copy.

**Cause.** Whether a node took blobs depended on its writes alone, and a copy counted until the scrub came to it.

**Fix.** While any segment is unreadable, `ReadHealth` tries up to eight blocks from all over the disk, four times a second. If all
fail, the node takes nothing and stops answering its partners, so none of its copies counts, and they are made elsewhere after 30 s.
A disk that reads a little would pass that trial, so a node also takes nothing while three segments that it began after the
trouble did are unreadable. Both end by themselves once reads work.

Reading back a trial file, as the report suggested, would be served from the page cache, and would leave the old copies counted.

**Test.** `test_a_disk_that_takes_writes_and_reads_nothing_holds_no_copy`, and two tests of `TrueCopies`. The simulated disk
can now fail only its long reads.

**Cost.** Reasoned: nothing while all reads work. With just two storage nodes, saving now waits while one of them reads nothing.
