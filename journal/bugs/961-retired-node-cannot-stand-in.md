# A sound retired node cannot take a dead one's place

Status: open

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** One of three storage nodes was retired and ran on. Another died. `reinstate` failed, and nothing was saved, with two sound nodes running.

**Likely cause.** A page goes only to nodes that the page before has in service, and that includes the page that reinstates. That rule was the fix of [350](350-an-old-clean-end-outruns-a-stand-in.md), which must not come back.

**Fix.** Not tried yet.

**Test.** `test_a_retired_node_is_reinstated_after_one_of_the_last_two_has_died` in `test_sound_nodes_are_enough.py` is expected to fail.
