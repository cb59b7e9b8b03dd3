# Python's `pulse()` outlives its caller

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A program that had called `pulse(50)` got SIGTERM. A run that began 8 s later was full of its pulses.

**Cause.** `python/pluck/_program.py` kills its child only while an exception unwinds, and the child ignores SIGPIPE.

**Fix.** The package starts the program through `setpriv --pdeathsig`, so the kernel ends it with its caller. That holds for `export` too.

**Cost.** The package needs util-linux, which every Debian has.

**Test.** `test_a_python_pulse_ends_with_its_program` in `test_clients_do_as_they_are_asked.py` failed before the fix.
