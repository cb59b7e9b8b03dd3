# A follower skips a dump, or the run after a restore

Status: fixed

Found by a model that wrote none of the code, and tested the archive and the clients.

**How it showed.** A follower of archived runs lacked the dump of a run that had stopped before its predecessor. In a folder with two histories it lacked the later one's runs. It warned of neither.

**Cause.** It learnt of open dumps only from the page in which the oldest followed run stopped. And it carried its cursor into a history whose page numbers are lower.

**Fix.** As for [880](880-a-follower-skips-archived-runs.md). A dump is a number that the run's pages did not save, and [the account of trigger numbers](../readers-count-triggers.md) finds it.

**Test.** In tests/cluster/test_whole_answers.py, the test of 880, and `test_a_follower_of_an_archive_gives_the_runs_after_a_restore`.

**Cost.** As for 880.
