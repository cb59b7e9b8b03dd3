# A trigger was saved on packs that had lost their copies

Status: open

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** A trigger was saved, and the disks with its pack were replaced. A second trigger inside the same window was then
`saved` and complete, on that pack, with no copy at all.

**Cause.** The planner shared any pack that was younger than the buffer, whatever had become of its nodes.

**Fix.** That case is fixed: when `HolderWatch` doubts a storage node, the planner shares nothing that it had planned until then.
A host that dies without a word is doubted after one to two seconds, and its packs may be shared for that long.

A trigger that was planned before the loss and still waits, as for a frozen readout node, is planned a second time (`SecondFetch`).
Its first record is kept, and is used if the samples have left the readout nodes meanwhile, or if the disks have no room to spare.

What is open is a record that is made already and awaits its commit, which takes long only while etcd or storage stalls, and those two
cases in which the first record is used. Such a record cannot be changed, so `saved` would have to wait for repair.

**Test.** `tests/cluster/test_copies_when_saved.py`. Its last test, of a record that awaits its commit, is expected to fail.

**Cost.** Reasoned: each such event lets the samples of overlapping windows, and of the triggers that are under way, be fetched and stored once more.
