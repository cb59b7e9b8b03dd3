# A sound retired node cannot take a dead one's place

Status: open

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** One of three storage nodes was retired and ran on. Another died. `reinstate` failed, and nothing was saved, with two sound nodes running.

**Likely cause.** A page goes only to nodes that the page before has in service, and that includes the page that reinstates. That rule was the fix of [350](350-an-old-clean-end-outruns-a-stand-in.md), which must not come back.

**Fix.** None was built. To let the reinstating page go to the retired node is unsafe, by this argument. A and B are in service, and R is retired. B dies, and records are saved on A and R.
Then the power fails, A's disk goes back with its bookmark, B returns, and R stays off. A and B now have just the bytes that a power cut at B's death would have left, and after that one the cluster starts without R.
So it starts here too, and one failed disk has lost saved records unseen. A host's note helps only if a further host is up.

The one way out is that a cold start waits for R whenever R could have stood in. The log would say whether a retired node still runs, and count it as in service for a start until it has been seen off.
A power cut that R does not survive would then need an operator, as B's death does today. That changes T8 and T9 and their models, and was not tried.

**Test.** `test_a_retired_node_is_reinstated_after_one_of_the_last_two_has_died` in `test_sound_nodes_are_enough.py` is expected to fail.
