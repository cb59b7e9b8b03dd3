# Status showed no single copies while silent retired nodes had the only ones

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Two hosts were retired, and a cut hid both for four seconds while they drained. The count fell from 2,025 to 0. With the hosts then switched off, as the manual
allows, 110 of 200 saved records had lost samples.

**Cause.** A status withheld its zero only for a draining node that answered. The other nodes cannot count the packs that lie on just those two. Bug 230 had mended this for the
leader's verdict, but not for the figure that operators go by.

**Fix.** There is no zero until the log calls every retired node drained. The alarm `single_copies` names one that is out, and says that a second `retire` gives it up.

Treating a silent draining node like a silent node in service would have mended this case, and changed no test. But one such node may also have the only copies, if its partner was
given up or has lost them, and the zero is an invitation to take its disk away.

**Test.** The first of `test_a_draining_node_is_not_gone.py`. The last of `test_sick_retired_nodes.py` and the scenario `ASilentRetiredNodeIsDrainedOnlyByAnOperatorsWord`
waited for the false zero, and now assert that there is none.

**Cost.** If a node dies while it drains, the count is unknown until it returns or is retired again.
