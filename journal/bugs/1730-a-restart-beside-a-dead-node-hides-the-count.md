# A restart beside a dead storage node hides the count of single copies

Status: fixed

**Found by** a model that wrote none of the code, following the manual's steps for maintenance.

**How it showed.** A data host was off for good, and its data had been copied again. Another storage node restarted, and the count was "not known" until the dead node was retired.

**Cause.** A zero needs each node to answer for the silent one, which vouches for one process of a node and never for the next.

**Fix.** Each node tells its partners which nodes have vouched for it and share nothing with it any more. Its successor believes what all of them remember. A note on its own disk would have needed no message, but an old disk would bring an old note back.

**What remains.** A node with an empty disk believes nobody, and one that restarts before the repair has ended has nothing to be told. Format 5 has no such message.

**Tests.** `BesideADeadNode.*`
