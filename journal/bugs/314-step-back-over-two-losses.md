# A step back over two losses is still believed

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** The sixth and the fourth packet before a step back of four packets were lost. The wrong packets replaced three true ones, no probation began, and complete records had samples of another time for as long as the clock was wrong.

**Cause.** The fix of [264](264-step-back-into-a-hole.md) protects a held packet only once three have followed it. Otherwise the wrong packet still won by being in sequence, and `LeapWatch` heard nothing.

**Fix.** A held packet that came at the link's pace, after at most three losses, is not replaced by one that comes over three packets later, once the link has passed it. Neither is kept, and that counts as a contradiction. The finder's patch reported the win and kept the winner. That left one wrong packet each time, did nothing on a link that is ahead, and cost a lagging link with 10% of strays a quarter of what it had kept. A first version here did not ask whether the link had passed it, and so a stray three packets ahead took a slightly delayed true one with it. An existing cluster test showed that.

**What remains.** Of 2,800 patterns of up to three losses before a step of 4 to 12 packets, 161 had a wrong packet outside the holes, and now 4 do. That is [318](318-step-back-over-three-losses.md).

**Test.** `OpenHoles.AStepBackOverTwoIsNotBelieved`, `PacedLinkTest.ANearStrayDoesNotTakeADelayedTruePacketWithIt`, and two more cases in `test_a_step_back_into_a_hole_replaces_no_true_packets.py`.

**Cost.** In random stories with 1% each of strays, losses and repeats, under 0.01% fewer packets were kept. With 10% each it was up to 6% fewer, on a lagging link.
