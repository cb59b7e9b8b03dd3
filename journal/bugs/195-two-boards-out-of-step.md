# Two boards whose packets begin at different frames are mixed

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** Two version 1 boards sent one link from one address and port, in packets of 10 frames, one beginning 5 frames after the other. Once a second, 30 frames of both were written, and records of those times were complete and mixed. So it was with packets of 2 frames. The fix of [117](117-two-boards-and-outside-writers.md) misses it.

**Cause.** `RivalWatch` has a fingerprint only of each packet's first frame, so these boards never contradict each other there. `LeapWatch` takes them for a step back, and believes the link again after each second.

**Fix.** Every frame that begins in a packet gets a fingerprint.

**Test.** `test_two_boards_out_of_step_are_not_mixed.py`.

**Cost.** Reasoned: a CRC of 128 bytes for each frame, not each packet. Boards that agreed in those bytes were [still missed](266-boards-that-agree-at-first.md).
