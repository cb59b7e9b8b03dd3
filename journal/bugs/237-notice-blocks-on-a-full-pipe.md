# The ring library's notice stops a source whose logger has stalled

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** `ring_writer` had its standard error in a full pipe, as behind a stalled logger or a pager. After `pluck down`, 3 s and `pluck up`, it went on running and `check()` found nothing, but no sample of its links arrived, and records listed them as `not_arrived`. The source itself never writes there. With room in the pipe they were complete.

**Cause.** `Keeper::say` (`ring/link_rings.cpp:123`) calls `fputs` on the one thread that follows the rings. It blocks there, so the source never moves to the new rings, and its verdict is never renewed. The fix of [153](153-notice-kills-a-source.md) covers only a pipe that has no reader.

**Fix.** Each notice is written by a thread of its own, one at a time, and with `write`, since the source needs stdio's lock. A first fix wrote only when `poll` found room, but a terminal with room for less than a line blocked all the same.

**Test.** `test_a_source_goes_on_while_its_errors_are_not_read.py`.

**Cost.** Reasoned: a notice that is out of date before the last one is written is left out, and so may one be that comes just before the source exits.
