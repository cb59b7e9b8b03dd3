# Late copies across a step back pass for a second board

Status: fixed

**Found by** a model that wrote none of the code, testing the links and clients.

**How it showed.** A link's clock stepped 30 ms back, on a path that brought a copy of each packet 40 ms later. Each of 6 links lacked 2.08 s, and listed that. Without the copies it was 0.97 s.

**Cause.** `RivalWatch` kept one print for each frame, so the new packets and the copies of the old ones contradicted each other in turn. That began a contest, and the probation's second came only after the contest's.

**Fix.** As the finder proposed: a print remembers the one that it contradicted, and a packet that matches that is no further contradiction. Of 2,000 random stories of steps back with copies, 1,079 now lose over 100 ms less and one that much more. None keeps more wrong packets.

**Test.** `ReorderingPath.CopiesAcrossAStepBackAreNoSecondBoard`. On real processes the finder's links lacked 0.97 to 1.04 s.

**Cost.** Reasoned: up to 32 kB for each link.
