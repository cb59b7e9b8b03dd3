# A host that missed an edit keeps every leader from starting

Status: fixed

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** A storage host lost its power. The others went `down`, all got the same edited file, and all came `up`. No leader started.

**Cause.** A host that did not end with `down` kept its old configuration until a leader said otherwise, and no leader starts without its storage node. See [edits in a run](../edits-in-a-run.md).

**Fix.** While a host has heard no leader, it takes up its own edited file once all of these hold (`launch/copy_keeping.cpp`):

- Most trigger nodes answer that they run with that file.
- Its note has no running run, or every other host's readout nodes run with that file too. A silent one might still hold accepted triggers' samples.
- Its own readout nodes keep no claimed samples.

A host that lacks the edited file keeps its configuration, since the others' is only a proposal until a leader has logged it.

**Cost.** A host without a leader reads its file every 15 s, or every second while that has an edit. Two data hosts that both lost their power in a run wait for each other, until one has had its `down` and `up`.

**Test.** `test_a_leader_starts_once_a_host_that_was_off_has_the_edited_file_too` in `test_sound_nodes_are_enough.py`, and `test_a_server_that_lost_power_in_a_run_takes_the_edit_only_after_the_readout_host` in `test_edits_on_many_hosts.py`.
