# A standby that is catching up can raise a warning at a start

Status: fixed

**Found by** `test_a_normal_start_raises_no_alarm`, which failed once in a full run of the tests. Half a second after `up`, `status` showed `node_trouble` for a standby that was "catching up with the log".

**Cause.** A standby gave the page that it had just applied as the state of the log. While it read its way through the last run, `status` therefore called that run open. A cluster with an open run
does not count as starting, and once the monitor had seen that, it never again allowed for the start.

**What failed.** 174 starts on a busy machine did not show the alarm, since those pages are read in a few milliseconds. The cause was found by reading, and the wrong state was then forced with slow reads.
So it is shown that this could raise that alarm, but not that it did in the one failure. Wrong guesses were a takeover during the start, and answers from different moments in one poll.

**Fix.** A standby gives the newest page that it has read. It reads the head first, so it has that all along.

**Test.** `test_a_standby_that_is_reading_old_pages_does_not_give_them_for_the_present`. The test that found it is unchanged.

**Cost.** None.
