# A step back into a hole replaces the true packets after it

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** A UDP link lost two packets, 12 apart. Eight packets after the second, while both were still awaited, its clock went back by eight packets for 0.3 s. The wrong packets took the place of the seven true ones that were held, no probation began, and a record 50 ms later was complete, with samples of another time. It was first seen with the default `reorder_s` and the link process paused for 0.4 s, which keeps holes open; the test has `reorder_s = 0.25` instead. With one hole, or if the step does not land in the second, it is caught.

**Cause.** The first wrong packet fills the hole, so the second is in sequence, and beats the true one, which came after a loss (`Arrival::beats`, `link/packet_sorter.cpp:25`). `discard` (line 368) then takes `in_sequence` from the next true one, which loses in turn. A conflict that the newcomer wins is `wanted`, so `LeapWatch` never hears of it. Over eight packets back, the true one wins by its distance.

**Fix.** A held packet that came after a loss, at the link's known pace, and that three more have followed, is as good as written. A packet that contradicts it is dropped, and counts as a step back. Without the known pace, a run of strays at a link's start beat the true packets, which an existing test showed.

**Test.** `test_a_step_back_into_a_hole_replaces_no_true_packets.py`, and `OpenHoles.AStepBackIntoOneReplacesNoTruePacket` for holes of one to six packets.

**Cost.** Reasoned: none. The packets that land in the hole itself are still taken for the lost ones, as the manual says.
