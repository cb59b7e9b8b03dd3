# A leader that was held up said `saved` on a node that had fallen silent meanwhile

Status: fixed

**Found by** a test of [6](006-saved-on-lost-shared-packs.md), which failed once at a load average of 100. A model then forced it.

**How it showed.** All trigger nodes were frozen for 3 s, and a storage node with them, which stayed frozen. A trigger right after that shared a pack on that node, and was `saved` with one copy in reach, in 3 runs of 3. That the first failure had this cause is likely, but not shown.

**Cause.** A node is doubted after a second of silence, by a clock that stands still while the leader cannot listen. So the time in which a death goes unseen grew by the length of the leader's own stall.

**Fix.** If that clock has missed half a second since a node was last known to live, no record passes the `SavedGate` until the node has answered a new heartbeat or come into doubt. To doubt every node after a stall was rejected: it would fetch all unsaved triggers again just when the leader is short of time.

**Test.** `test_copies_when_saved.py::test_a_leader_that_was_held_up_says_saved_on_no_node_that_fell_silent_meanwhile`.

**Cost.** Reasoned: after such a stall, `saved` waits for one round of heartbeats, or for a second if a node has fallen silent.
