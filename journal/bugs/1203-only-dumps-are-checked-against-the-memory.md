# `waveforms` checks only dumps against the memory

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** An ordinary record of 77 MB was read with 100 MB said to be free. The manual says that one over half of the free memory is left out.

**Cause.** The check was made only for dumps, though an ordinary window may span seconds of the whole detector.

**Fix.** It is made for every record.

**Cost.** None for records under 64 MiB, for which the free memory is not looked up.

**Test.** `test_large_records_in_python.py`.
