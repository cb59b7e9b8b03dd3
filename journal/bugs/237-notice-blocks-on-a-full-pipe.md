# The ring library's notice stops a source whose logger has stalled

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** `ring_writer` had its standard error in a full pipe, as behind a stalled logger or a pager. After `pluck down`, 3 s and `pluck up`, it went on running and `check()` found nothing, but no sample of its links arrived, and records listed them as `not_arrived`. The source itself never writes there. With room in the pipe they were complete.

**Cause.** `Keeper::say` (`ring/link_rings.cpp:123`) calls `fputs` on the one thread that follows the rings. It blocks there, so the source never moves to the new rings, and its verdict is never renewed. The fix of [153](153-notice-kills-a-source.md) covers only a pipe that has no reader.

**Fix.** The thread writes only when `poll` finds room, and otherwise tries again in its next round. It uses `write`, since the source may hold stdio's lock while it waits for the same pipe.

**Test.** `test_a_source_goes_on_while_its_errors_are_not_read.py`.

**Cost.** Reasoned: a notice that is out of date by the time there is room is never written. If another writer takes the last room between the two calls, the thread waits for the pipe's next read.
