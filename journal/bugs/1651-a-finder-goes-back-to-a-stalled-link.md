# 1651: a finder went back in time to links that had stalled

A model that wrote none of the code stopped a board, and killed its finder three times. Each successor went back to the board's last sample, and so did including an excluded link. The watermark fell by the whole length of the stall, that time was listed again, and a slice was called `repeated_time` although no clock had changed. No hit came twice.

A link counts as at 0 while it is excluded, or before the rings are mapped. Its step from there to its old end passed for movement, and links that move far behind the finder mean a clock that was set back. The simulator's finders have their rings at once, so its test of a restart passed.

A step from 0 is no movement now.
