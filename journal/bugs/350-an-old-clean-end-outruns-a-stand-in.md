# An old clean end hides the runs that a stand-in has saved

Status: fixed

**Found by** a model that wrote none of the code, testing storage and the operator's tools.

**How it showed.** After `down`, one of two nodes in service stayed off, and a retired node was reinstated in its place. A run was saved. Later the node that was off came back, the other lost its disk and bookmark,
and the stand-in booted 5 s late. A leader started on the old log with no alarm, and the run's number was given again, in 8 runs of 8.

**Cause.** A clean end excuses two nodes that are no witnesses, since later pages go to three. The pages of a stand-in go to two.

**Fix.** At first a clean end excused one node less beside a retired one, which left [359](359-a-disk-goes-back-beside-a-late-stand-in.md). Under [the new rule](../witnesses.md) there are no stand-ins: a retired node takes no page until the nodes in service have committed its return.

**Test.** `test_last_two_nodes.py`, and the scenario `ARetiredNodeTakesNoPageThatWouldReinstateIt`.

**Cost.** If one of the last two nodes dies, it must be started again, on an empty folder if need be, before `reinstate` can succeed.
