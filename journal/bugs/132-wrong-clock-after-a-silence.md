# After a silence of a second, a wrong clock was believed at once

Status: fixed

**Found by** a model that wrote none of the code, testing clients and links.

**How it showed.** A link returned from an outage of 1.1 s with its clock 80 ms ahead for 0.4 s, and a record held those samples.

**Cause.** The probation counted from the last trusted packet, so a silence served it. A new process or sender began with no knowledge of the link's pace.

**Fix.** It counts from the first doubted packet, and begins again after a silence. The usual lead outlives a change of sender, and lies in the rings' memory for the next process. Only UDP rings have that word, so the layout for outside sources is unchanged. The example writer, built with 2fe2898, passed the six cluster tests of outside sources against these nodes. It gets the later checks and the moving of claimed frames only when it is built again.

**Test.** `test_brief_wrong_clocks.py::test_a_clock_that_is_briefly_ahead_when_its_link_returns_is_not_believed`. `PacedLinkTest` also has the new process and the new sender.

**Cost.** Reasoned: a new board whose clock is ahead of both its host's and the last board's loses its first second.
