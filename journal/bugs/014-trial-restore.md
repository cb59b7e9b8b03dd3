# One folder of a trial restore outvoted two right ones

Status: fixed

**Found by** a model that wrote none of the code, trying the project's known weak points.

**How it showed.** A second cluster was started from a snapshot, and one of its folders was put into the first, which had crashed
within 5 s of the snapshot. 17 saved records vanished and 3 changed, with no alarm.

**Cause.** Folders voted by their stamps, which are up to 5 s old. The right folders' stamps were from before the fork, so they
supported the other history, whose epoch was higher.

**Fix.** A folder whose newest page lies beyond the place where a history left its era gives that history no vote, and a tie stops
the start. A bookmark with such a page raises a doubt if its node's folder is stamped with the other history. The first attempt
treated every such folder and bookmark as foreign. Two random trials of the simulator then waited for an operator: a leader whose
etcd cluster is gone goes on writing pages that are never committed, and honest nodes hold those.

**Test.** `test_one_folder_of_a_trial_restore_does_not_outvote_the_pages_of_the_others` in `tests/cluster/test_restores.py`,
and the simulator's `PagesAloneOutvoteACopyThatWasStartedElsewhere`.

**Cost.** Reasoned: with five or more storage nodes, such pages and two new etcd clusters in a row can tie the vote.
