# A storage node that restarted on a full disk lost the room that it had lent

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [119](119-accepted-triggers-wait-on-full-disks.md), which caused it.

**How it showed.** Another program filled the disks, some accepted triggers were saved, and a storage node restarted. The others stayed unsaved, and `run stop` waited.

**Cause.** Only the process's memory knew how much of a lent file was unwritten. The next one took the zeros for a torn tail, and left them.

**Fix.** The scan at a start notes where a segment's last zeros begin, beyond its last blob. Unless the folder is refused, those count as lent again, and are freed when a write needs them or
there is room. That waits for no leader, since the log's room went the same way, and the 19th `down` and `up` on filled disks found none. Asking the filesystem for holes was rejected: a sparse copy of a blob that ends in zeros has one too. No new segment can be lent that rest, which is a part of [271](271-third-run-gets-no-ballast.md).

**Test.** The last two tests of `tests/cluster/test_greedy_filler.py`.

**Cost.** Reasoned: the scan of a segment with no footer also looks at the end of each read.
