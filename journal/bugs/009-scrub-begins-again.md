# The scrub begins again at each start

Status: fixed

**Found by** a model that wrote none of the code, following up leads from other testers.

**How it showed.** A node that was restarted every 10 s read its store four times over, and never came to a damaged file near the end.

**Cause.** The scrub's place is only in memory.

**Fix.** During its first round a process keeps the number of the segment in hand as the name of an empty file, and the next start begins
its round there and goes all the way round. A process that has finished a round has read everything, so it writes no more. A random
starting place would have needed no file, but gives no bound.

**Test.** `test_the_scrub_reaches_the_last_file_of_a_node_that_keeps_restarting` in `test_copies_on_odd_disks.py`. It used to give the node
5 s, nearly all of which the start itself took on the slow disk. It now counts 2.5 s from the scrub's first read.

**Cost.** At most one file is made each second, and ever fewer as the round goes on.
