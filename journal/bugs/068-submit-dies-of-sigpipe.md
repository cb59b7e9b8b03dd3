# `submit` died silently when the reader of its events exited

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** `pluck submit FILE | logger` stopped triggering when the logger ended: 6 of 100 decisions had a record.

**Cause.** SIGPIPE kept its default for every command, so the error path for unwritable events was never reached.

**Fix.** `submit` ignores the signal, and its notices no longer throw if standard error is the same pipe.

**Test.** `test_client_edges.py::test_submit_goes_on_when_the_reader_of_its_events_exits`.

**Cost.** `pluck submit FILE | head` now plays the whole file, as the manual says.
