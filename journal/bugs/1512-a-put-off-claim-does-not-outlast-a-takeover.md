# A claim that is put off does not outlast a slow takeover

Status: fixed

**Found by** a model that wrote none of the code, by reading. It was not run.

**How it would show.** Under load, a late decision whose window has 2 to 3 s left in the ring is numbered, and its claim is [put off](../the-cost-of-claims.md) for up to 750 ms. The leader freezes, and the takeover takes 2 s. The record then lists the window as `overwritten`.
Its client has not heard `accepted`, so no promise is broken. But in 972fa891 only the last round of Keeps was exposed like that.

**Fix.** A claim is put off only until 2 s of the buffer are left, which is such a takeover. `ClaimBookTest.AWindowIsPutOffOnlyWhileItWouldOutlastATakeoverOfTwoSeconds` fails with less.
[Whole batches](../whole-batches.md) and [hard traffic](../hard-traffic.md#late-decisions) have what that costs.
