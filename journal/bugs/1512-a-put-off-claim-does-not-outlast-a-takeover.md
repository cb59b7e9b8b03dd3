# A claim that is put off does not outlast a slow takeover

Status: open

**Found by** a model that wrote none of the code, by reading. It was not run.

**How it would show.** Under load, a late decision whose window has 2 to 3 s left in the ring is numbered, and its claim is [put off](../the-cost-of-claims.md) for up to 750 ms. The leader freezes, and the takeover takes 2 s. The record then lists the window as `overwritten`.
Its client has not heard `accepted`, so no promise is broken. But in 972fa891 only the last round of Keeps was exposed like that.

**Way out.** A `time_to_spare` of 2.75 s in `claim_book.cpp` outlasts such a takeover. With delays of 0 to 8 s in a buffer of 10, it would have a sixth of the windows claimed at once, and whether the collapse then stays away has to be measured first.
