# Python tells of a run's lost tail only by a line on standard output

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and the monitor.

**How it showed.** Saved records went with the end of the log. Before and after `salvage`, `records()` gave the rest and
raised nothing. The only sign was a log line on the program's standard output, among its own results; standard error was
empty.

**Cause.** `Client::warn_once` (`client/client.cpp`) uses spdlog's default logger, which only `pluck`'s `main` points at
standard error. `RecordStream` does not ask for `RunWatch::lost_tail`.

**Fix.** At the end of a run that was cut short, the stream adds the lost tail to its losses and raises `PluckError`, unless only
triggers before the tail were asked for. The Python module sends the library's warnings to standard error.

**Test.** `test_readers_of_a_lost_end.py`.

**Cost.** Reasoned: reading such a run takes one more pass over its log.
