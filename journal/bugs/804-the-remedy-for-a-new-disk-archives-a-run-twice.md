# The remedy for a replaced disk archives a run twice

Status: fixed

**Found by** a model that wrote none of the code, testing the archive.

**How it showed.** After `pluck archive --new-folder A A B`, `runs --archive` counted 900 records of 500.

**Cause.** The command wrote the whole of the latest run as volume 1, and only then heard from the leader that the archivers had that run in hand. They took it for their own volume 1, and added the others.

**Fix.** The command makes the leader's check before it writes a whole run.

**Test.** `test_the_command_writes_nothing_of_a_run_that_is_the_archivers`.

**Cost.** None.
