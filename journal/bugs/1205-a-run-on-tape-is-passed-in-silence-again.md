# A run on tape is passed in silence if the next one's start is there too

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** Run 2 and the first volumes of run 3 had left the folder. `list --archive --at` with a time of run 2 printed nothing, and exited with 0.

**Cause.** The fix of bug 906 took the absent numbers for skipped ones if it could not read the next run's first page.

**Fix.** It asks that run's newest page which numbers were skipped. If that cannot be read either, every absent number is named.

**Cost.** Without that first page no catalog rules the absent run out, so searches for other times name it too.

**Test.** `test_searches_name_runs_on_tape.py`.
