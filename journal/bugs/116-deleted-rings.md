# Held samples were freed when their files had been deleted

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** An accepted trigger's samples were held, and the files in `/dev/shm` were deleted. The record lacked them if an outside source ran on while the readout process was dead for a second, or if the link and readout processes both ended.

**Cause.** `LinkRings` took "no name and no other user" for `pluck down`, and let go. And only those two processes kept the deleted files open.

**Fix.** Deleted files are kept for as long as they have claims, by an outside source and also by the host's supervisor, which leaves its signposts before it restarts a node. `pluck down` erases the claims in the file before it removes it, so a source still lets go after `--force`. Files without claims are let go as before. A host that is run without a supervisor has only its two processes.

**Test.** The last three in `test_unkept_samples.py`. Tests that stand in for a power cut under a living supervisor now zero the files before they delete them.

**Cost.** Reasoned: the supervisor has two descriptors for each readout node, and looks at them once a second. It keeps none if that would take half of its limit.
