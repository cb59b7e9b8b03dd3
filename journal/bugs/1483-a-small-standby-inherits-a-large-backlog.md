# A standby with little memory must hold all that its leader allows

Status: open

**Found by** a model that wrote none of the code, by reading. It was not run.

**How it would show.** The leader's host has 64 GiB free, and a standby's has 4. Builders or storage stall at a high rate, and the leader accepts up to eight million triggers. The standby follows them all, and must take all up if it comes to lead.
At the 2 KiB that each is allowed, that is 16 GiB. In 972fa891 the bound was a million on every node.

**Cause.** `most_unsaved` goes by the leader's own memory alone.

**Way out.** Each node could name its bound in its `Fitness`, and the leader take the least.
