# An outside source's gap runs on to the end of its frame

Status: open

**Found by** the model that fixed [118](118-lost-packet-costs-its-frame.md), of which it is a remainder.

**How it showed.** `ring_writer` was restarted early in a frame of 0.64 s. The samples that it gave for the rest of that frame were listed as a `link_gap`, as the manual says.

**Cause.** Only the rings of UDP links have masks of holes.

**Fix.** None. A source that was built with an earlier release sets the rings' file to its own size and checks the layout, so a further region would shut it out. The stamp has no room for a mask, and a hole may be only two bytes long. A second file for the masks would work, and was not built.

**Test.** Expected to fail: `test_good_samples_beside_faults.py::test_an_outside_source_that_resumes_within_a_frame_loses_no_more`.
