# Repair never gives up a partner that drops large packets

Status: fixed

**Found by** a model that wrote none of the code, testing the storage disks.

**How it showed.** One of four storage hosts dropped incoming packets of over 1,400 bytes, as with a wrong MTU. A dump was not saved in 110 s. When that node came back empty, saved packs kept one copy, mostly with no alarm. With the host cut off altogether, both took about 35 s.

**Likely cause.** A large question times out after 8 s, and the node dials again (`partner_watch.cpp`). The first, small question on the new connection is answered, which ends the silence. So it never reaches the 30 s of `Repair::is_given_up`.

**Fix.** Such a partner now gets its copies in [small packets](../small-packets-on-a-narrow-path.md). The finder's dump was then saved after 8 s, and the refill took 2 s.

Where that does not help, a connection that closes on an unanswered question counts as a failure, as a failed write does. Answers in between do not end a spell of those. After 30 s of it, the partner loses the blobs that it lacks, or all if no comparison has finished.

**Test.** `test_a_dump_is_saved_past_a_partner_that_drops_large_packets`, with the small packets barred too, and `Repair.ReplacesAPartnerThatAnswersOnlySmallQuestions` for the refill.

**Cost.** For 10 s after such a close, the node is the last choice for new copies.
