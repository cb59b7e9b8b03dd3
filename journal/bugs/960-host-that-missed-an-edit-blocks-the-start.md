# A host that missed an edit keeps every leader from starting

Status: open

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** A storage host lost its power. The others went `down`, all got the same edited file, and all came `up`. No leader started.

**Likely cause.** A host that did not end with `down` keeps its old configuration until a leader says otherwise, and no leader starts without its storage node. See [edits in a run](../edits-in-a-run.md).

**Fix.** Not tried yet.

**Test.** `test_a_leader_starts_once_a_host_that_was_off_has_the_edited_file_too` in `test_sound_nodes_are_enough.py` is expected to fail.
