# Two boards whose packets differ in length are mixed

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** Two version 1 boards sent one link from one address and port, one in packets of a frame and the other of 10. The long packet came just before the short one for its last frame. No contest ever began: every sample was written, a tenth of the frames from the rival, and a record of a whole second was complete. It was so with 2 and 10, 2 and 16, 4 and 16, and 1 and 16 frames, with clocks 0 to 5 ms apart: 7 of 120 random pairs of boards were mixed, and none with packets of one length.

**Cause.** `RivalWatch::note_contradiction` (`link/rival_watch.cpp:66`) forgets its turns if a contradicted packet begins over three of its own lengths from where the last one began. The short packet lies nine frames from the long one's beginning, so the count never gets beyond one.

**Fix.** The distance is measured in the longer of the two packets.

**Test.** `test_two_boards_with_unlike_packets_are_not_mixed.py`.

**Cost.** Reasoned: none for packets of one length.
