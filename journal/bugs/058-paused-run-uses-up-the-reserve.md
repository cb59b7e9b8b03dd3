# A paused run used up the log's reserve

Status: fixed

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** On full disks, a paused run with lossy links wrote 40 kB of log a second. After a minute it could be neither stopped nor released.

**Cause.** The dead-time log keeps quiet while the cause `storage` holds, and the leader reported that cause only for a running run.

**Fix.** It reports it in a pause too. Live time does not change, since `paused` comes first.

**Test.** `test_room_for_the_log.py::test_a_paused_run_logs_no_link_losses_on_full_disks`.

**Cost.** None.
