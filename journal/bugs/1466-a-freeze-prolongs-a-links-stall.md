# The simulator blamed Pluck for a stalled link that was then frozen

Status: fixed, in the checker

**Found by** seed 385, once the leader's timing had changed.

**How it showed.** A link's clock was wrong for 2.5 s, so its samples were dropped and it counted as stalled. 21 ms before that ended, its process was frozen for 0.25 s. Records listed that quarter of a second as `not_arrived`, and the checker found no cause.

**Cause.** The link was silent all along, for longer than `link_wait_s`, which is just what `not_arrived` says. The checker took the fault and the freeze apart, and a freeze that short excuses nothing.

**Fix.** A fault of `link_wait_s` or more that ends inside a freeze of its link now lasts until the freeze ends.
