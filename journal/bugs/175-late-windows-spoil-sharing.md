# Late windows have fresh ones stored again and again

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** With `buffer_s` and `hold_s` at 4, fresh windows of 1 s took turns on one module with late ones that ended within the buffer and began before the ring. They covered 6 s of samples, and 48 s were fetched and stored (75 s if the late ones were a little later). With late windows within the ring it is 4.8 s. There was no fault. 2fe2898 does the same.

**Cause.** `Coverage` is a ring of time slots, as long as the link's ring or `hold_s`. A window may begin `hold_s` before the buffer, and `first_stretch` (`trigger/planning/coverage.cpp`) gives its slots the places of the newest ones. So each late trigger makes the planner forget the latest fetches.

**Fix.** The ring has further slots of the same length, and reaches back by a link's ring and `hold_s` together. To let no older slot replace a newer one was rejected: late windows would then share nothing among themselves.

**Test.** `test_late_windows_spoil_no_sharing.py`.

**Cost.** Reasoned: the planner's table takes up to twice the memory. A look-up does the same work.
