# Two boards that agree in the start of each frame are mixed

Status: fixed

**Found by** a model that wrote none of the code, reading the fixes to links.

**How it showed.** Two boards sent as one link and one sender, with frames that differed only in their last byte. No contest began, and each frame was written from whichever board came first.

**Cause.** `RivalWatch` had a fingerprint of only the first 128 bytes of each frame, which is one sample of 64 channels.

**Fix.** It has a second one, of as much of the frame as the packet has. The first stays, for boards whose packets are parts of a frame and differ in length.

**Test.** `PacedLinkTest.BoardsThatAgreeInTheStartOfEachFrameAreNotMixed`.

**Cost.** Reasoned: one more checksum over the samples of a UDP link while they are in the cache, and up to 160 kB for each link, from 96.
