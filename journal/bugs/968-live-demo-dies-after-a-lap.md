# `live-demo` dies at the end of its first lap

Status: fixed

**Found by** a model that wrote none of the code, trying the web page in a browser.

**How it showed.** After "Starting afresh", `up` said that the end of the log is unknown, and the script exited with 1.

**Cause.** It deleted only the storage folders. The host still remembered the log, so to Pluck three disks were lost.

**Fix.** It deletes the whole folder `state`.

**Test.** `test_the_live_demo_goes_on.py`, which fails with the earlier script.

**Cost.** None.
