# While the log's end is unknown, a lost page ends a rolled run that has unsaved triggers

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the operator's tools.

**How it showed.** As in bug 217, but the run had just been rolled, and its third trigger was unsaved at the crash. `export`
said `"finished":true` with records 1 and 2. Records 4 and 5 were saved and could be read, but were neither exported nor
named as lost. It named the lost page and exited with 1. With the disks back the repeat was refused for its live time.

**Cause.** `as_last_head` (`client/client.cpp:28`) also clears `draining`, and `RunWatch::refresh`
(`client/run_watch.cpp:41`) trusts that state for every run but the latest. The scan goes by the page's true state, and stops
at the unsaved trigger.

**Fix.** While the end is unknown, a hole ends no run.

**Test.** `test_readers_of_a_lost_end.py`.

**Cost.** Any run whose stop was in a hole counts as open until the disks are back or the log is salvaged.
