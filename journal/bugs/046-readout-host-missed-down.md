# A readout host that missed `down` before a fresh start ignored every leader

Status: fixed

**Found by** a model that wrote none of the code, testing leads from the project's journal.

**How it showed.** After `down` on all hosts but one, and emptied or restored storage folders, that host's module was 0%
live and held nothing, with no alarm. In a stall 25 of 31 triggers lost their samples.

**Cause.** Epochs and serials begin again, and the node dropped each Keep that ranked below its stored one, without an
answer.

**Fix.** The node tells a leader what outranks it. That is either a successor's Keep or one of another history, and
there is no successor if etcd confirms the leader afterwards. The leader then names that Keep, and the node drops its
claims if they are still just those. Putting the era into each Keep would not do alone, since a node cannot tell which
of two eras is the live one. Raising the epoch past the node's would not either: a large step means a salvage.

**Test.** `tests/cluster/test_beginning_anew.py`.

**Cost.** One more field in each of two messages of version 3. Reasoned: such a node is heard after two round trips and
a swap in etcd.
