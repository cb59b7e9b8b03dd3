# A test waits for a file that rightly stays

Status: fixed

**Found by** a model that wrote none of the code, in one `make test` on a machine that had a quarter of its time stolen.

**How it showed.** `test_so_do_those_from_before_a_roll_with_which_the_next_runs_volume_begins` waited 90 s in vain for two runs to be freed. Alone it passed 16 times of 16.

**Wrong guesses.** We expected a race in freeing. By reading, there were two candidates. A node might miss the order for the first run's accepted loss, since the next command replaces it.
Or damaged pages that nobody had read might count as kept, so that less than half of their file was freed. Neither was seen.

**Cause.** The test's first half ran with logs of nine lengths on a busy machine, and listed what stayed. In one of the nine, a single file of 4 KB was left, and all the rest had been freed in time.
A page that reaches a node during the sync of another goes to a second file, and is often the only one there. The test destroys the page, and waits for its file to go.
But a file goes only once a page in it is freed, and no order frees one that was given up (S10). Three of the nine kept such a page on some node. The test failed only if that was the first node with the page.
The first failure's folder was gone, so that it had this cause is an inference.

**Fix.** The product is unchanged. It cannot tell what a file with only damaged pages held, and a disk may yet give them back, so it is right to keep it.
Three tests had that wait. They now wait for each file, on every node and not just the first, that has packs or a sound page with a decision.

**Test.** The case `in a file of their own` restarts a node after the lost pages. With the old wait it fails.
