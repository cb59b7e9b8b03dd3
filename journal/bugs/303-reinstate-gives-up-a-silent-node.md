# `reinstate` at a cold start gives up a silent node unasked

Status: fixed

**Found by** a model that wrote none of the code, trying the last fixes. The model that fixed it repeated it.

**How it showed.** One of three nodes was retired and drained. After a power cut, storage-0 came back with an older folder and bookmark, and storage-1 was
slow to boot. `reinstate` of the retired node started the cluster from the older log, and two saved records were gone, also once storage-1 was back.
Without the `reinstate` the cluster waits, and keeps them. So it is not bug 231, in which no disk has the pages.

**Cause.** Since the fix of bug 270, `reinstate` told the search for the log's end to go on without the silent node, and only warned. That fix held that
the other node has every page, or else the search notices. It cannot notice if that node's bookmark has gone back too. `retire` runs the same risk, but
explains it and asks first.

**Fix.** `reinstate` gives up a node only if the operator names it, with `--without`. Otherwise it says what the cluster waits for, what that option risks,
and waits as it did at 2fe2898. A `--yes` was rejected: a script would give it always, and it names no node.

**Test.** `test_last_two_nodes.py`. The test of bug 270 now gives the option.

**Cost.** Such a cold start needs the option.
