# After one restart of a storage node, later triggers are in doubt too

Status: fixed

**Found by** a model that wrote none of the code, reading the code behind `saved`.

**How it showed.** A storage node was restarted, and was healthy again. Seconds later, triggers that waited for a stalled link got no interim record, so a healthy host's module was `busy`, as in bug 157. Nothing was lost.

**Cause.** `TriggerTable` uses its slots again, and `erase` did not reset `packs_since`. The planner takes the lesser of that and the present, so a slot kept the time of its first use.

**Fix.** `erase` resets it. The stale time had hidden [308](308-saved-on-an-unheard-node.md) for such slots, so that was fixed first.

**Test.** `test_a_doubt_of_a_storage_node_ends.py`.

**Cost.** None.
