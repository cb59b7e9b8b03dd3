# While the log's end is unknown, a lost page ends an open run's live time

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the tools.

**How it showed.** After a crash in an open run two disks were away, and one earlier page with an event of the run had no third
copy. `livetime` said `"open":false` and ended the run at that page: 0.22 s of 1.5 s, with four records after its end. `export`
wrote that into its files and said `"finished":true`. Both name the lost page and exit with 1. With the disks back the run was
running, and the repeat was refused: "it has a final live time that is not this run's". 2fe2898 has the wrong live time too.
Before the fix of bug 187 the export was refused by accident.

**Cause.** `as_last_head` (`client/client.cpp:27`) makes the head's phase `stopped`. `RunWatch::refresh`
(`client/run_watch.cpp:40`) then finds no stop among the events, and `stop_at_last_hole` takes the last hole for it.

**Fix.** While the end is unknown, a hole does not end the latest run. It stays open unless its stop is in a page that can be read.

**Test.** `test_readers_of_a_lost_end.py`.

**Cost.** A run whose stop was in the hole counts as open until the disks are back or the log is salvaged.
