# A link's gap from just before a leap is called `overwritten`

Status: fixed

**Found by** the simulator's seed 1369, once dumps drew other random numbers.

**Cause.** A sample counted as overwritten if its timestamp was a ring's length behind the newest. After a leap the ring still has such frames.

**Fix.** What is missing from a frame that is still in its slot, since the link leapt over the next frame of that slot, is a `link_gap`. Without that condition the lookup no longer equalled its model.

**Limit.** A frame that the link lost whole has no slot, and is still judged by its age.

**Test.** That seed.
