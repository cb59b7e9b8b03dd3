# A damaged stamp overflows a signed number

Status: fixed

**Found by** the undefined-behaviour sanitizer, in the project's own test of damaged rings.

**How it showed.** `HoleChain.DamageLeadsNowhereOutsideTheFrame` was ended by the sanitizer. Other builds gave the right result.

**Cause.** A stamp of no frame names samples before 0, and `bits_of` went through the frame's number to find their place.

**Fix.** It takes the place as an unsigned remainder.

**Test.** `HoleChain.ADamagedStampOfNoFrameOverflowsNothing`.

**Cost.** None.
