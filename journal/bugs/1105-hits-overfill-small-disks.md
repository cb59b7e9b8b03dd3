# The hits of decisions overfill small disks in a stall

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** With disks of 200 MB, 150 decisions of 65,536 hits came while storage stalled for 2 s. None of the 105 that were accepted was saved in 40 s, and `run stop` hung until the leader was killed.

**Cause.** Admission counted 128 bytes of log for a decision (`Overhead`), and not its hits. Up to 256 MiB of pages may be uncommitted, and one that fits nowhere holds up the rest.

**Fix.** A decision's own bytes count with its samples, for the room that must be free and for the room that is allocated.

**Cost.** They count until the trigger is saved, and so twice once its page is on the disks. Nearly full disks refuse such decisions a little early.

**Test.** `test_decisions_with_many_hits_in_a_stall_do_not_jam_the_log`, and the scenario `OnTightDisksTheHitsOfDecisionsFitAfterAStall`.
