# Held samples are freed when their files have been deleted

Status: open

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** An accepted trigger's samples were held, and the files in `/dev/shm` were deleted. The record lacked them if an outside source ran on while the readout process was dead for a second, or if the link and readout processes both ended.

**Cause.** `LinkRings` takes "no name and no other user" for `pluck down`, and lets go. And only those two processes keep the deleted files open.

**Fix.** Not tried yet. Suggested: have `down` write an "ended" word into the rings, and let go only on that. Have the supervisor keep the files open too.

**Test.** Expected to fail: the last two in `test_unkept_samples.py`.
