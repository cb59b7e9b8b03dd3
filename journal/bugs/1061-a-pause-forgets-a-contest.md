# A pause of the link process forgets a contest of two boards

Status: fixed

**Found by** a model that wrote none of the code, testing the fix of [926](926-a-like-boards-packet-is-a-complete-record.md).

**How it showed.** Two like boards sent as one link, and its link process was paused for over 1 s. Then 10 to 12 records of 1 ms were complete with the second board's samples.

**Cause.** `PacketSorter` ended a contest one second after it had read the last contradiction, whether or not it had read anything since.

**Fix.** A contest ends only once a second's worth of new samples has come without a contradiction. The first guess was to go by when packets arrived. By reasoning, that would still forget in an outage of the network, or when the socket's queue overflows.

**Test.** `SorterTest.AContestOutlastsAPause`, and `test_a_complete_record_has_one_source.py::test_a_clash_of_like_boards_is_still_known_after_a_pause_of_the_link_process`.

**Cost.** If both boards fall silent and one returns, its first second is lost.

**What remains,** by reading. A link process that is restarted must see the boards contradict each other again, as it must when a second board first appears.
