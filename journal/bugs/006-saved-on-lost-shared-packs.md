# A trigger was saved on packs that had lost their copies

Status: open

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** A trigger was saved, and the disks with its pack were replaced. A second trigger inside the same window was then
`saved` and complete, on that pack, with no copy at all.

**Cause.** The planner shared any pack that was younger than the buffer, whatever had become of its nodes.

**Fix.** That case is fixed: when `HolderWatch` doubts a storage node, the planner shares nothing that it had planned until then.
A host that dies without a word is doubted after one to two seconds, and its packs may be shared for that long.

What is open is a trigger that was planned before the loss and still waits, as for a frozen readout node. Its record names the packs that
it already has, which may have one copy until repair makes another 30 s later. The leader should plan such a trigger again, and
keep the first record in case the samples have left the readout nodes. That was drafted, but not run.

**Test.** `test_a_new_trigger_shares_no_pack_whose_copies_may_be_gone` passes. `test_a_pack_that_loses_a_copy_while_its_trigger_waits_is_fetched_again`
is expected to fail.

**Cost.** Reasoned: each such event lets the samples of overlapping windows be fetched and stored once more.
