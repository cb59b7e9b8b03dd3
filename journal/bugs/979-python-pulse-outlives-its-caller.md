# Python's `pulse()` outlives its caller

Status: open

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A program that had called `pulse(50)` got SIGTERM. A run that began 8 s later was full of its pulses.

**Likely cause.** `python/pluck/_program.py` kills its child only while an exception unwinds, and the child ignores SIGPIPE.

**Fix.** Not tried yet.

**Test.** `test_a_python_pulse_ends_with_its_program` in `test_clients_do_as_they_are_asked.py` is expected to fail.
