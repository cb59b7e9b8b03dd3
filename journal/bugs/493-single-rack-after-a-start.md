# `single_rack` shows for a moment after a start

Status: open

**Found by** a model that wrote none of the code. After racks were set on stored data and repair had spread it, `down` and `up` raised the alarm for 40 copies for about 2 s. The files showed none.

**Cause.** Not traced. Probably a node starts from the partner in the segment's entry, which is the old one in its own rack.

**Test.** None yet.
