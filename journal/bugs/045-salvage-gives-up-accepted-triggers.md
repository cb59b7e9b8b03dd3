# `salvage` gives no record to accepted triggers

Status: open

**Found by** a model that wrote none of the code, trying the project's known weak points.

**How it showed.** Ten triggers were accepted, every process was killed, and two folders were emptied. After `salvage` none had a
record, although no page was lost.

**Cause.** A lost page may have held a trigger's record, which a client may have read. A trigger must never get a second one, so a
salvage gave up all that were unsaved.

**Fix.** Not in place. With the notes planned for bug 19, bookmarks could show that no page is missing, and the triggers could be
saved. Without such evidence no fix is possible: what survives is the same whether or not a lost page saved them.

**Test.** In `tests/cluster/test_damaged_end.py`, expected to fail.

**Cost.** None yet.
