# The history omits commands that succeeded

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** There was no entry for a second `run stop`, an `apply` of an unchanged file, a `trust` of a sound link, or an `archive` that wrote a deleted file again.

**Cause.** Only the leader made these entries, and the four commands need nothing of it.

**Fix.** Each enters itself, and says that nothing changed, or how many files it mended.

**Cost.** They also dial the nodes that keep the history.

**Test.** The two tests of the history in `test_the_books_are_kept_as_the_manual_says.py`.

A library's `stop_run()` with no run open followed in [1208](1208-what-four-fixes-leave.md).
