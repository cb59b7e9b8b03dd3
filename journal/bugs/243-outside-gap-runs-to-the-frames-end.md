# An outside source's gap runs on to the end of its frame

Status: fixed

**Found by** the model that fixed [118](118-lost-packet-costs-its-frame.md), of which it is a remainder.

**How it showed.** `ring_writer` was restarted early in a frame of 0.64 s. The samples that it gave for the rest of that frame were listed as a `link_gap`, as the manual said.

**Cause.** Only the rings of UDP links had masks of holes.

**Fix.** An outside source's ring keeps a frame's mask in the holes themselves, two bytes in each (`HoleChain`), so the rings' file has the same size and identity as before. It is read into the same `Stamp` as a UDP mask. The writer's rule, the limit on holes, the readers and the hold areas' masks are those of UDP links.

Two other ways were rejected by reasoning, and not built. A further region would be cut off by a source of 2fe2898, which sets the file to its own size. A second file could be lost or replaced apart from the rings, and a stale mask gives wrong samples. With either, a readout node of 2fe2898 would take UDP's stamp of a frame with holes for a whole frame.

So the word of such a frame is complemented, and earlier programs take it for another frame. An earlier source that goes on in that frame empties it, and a new one may then put a note where a sample was. A reader therefore checks after its copy that the slot still has the same samples, and not only the same frame.

**Test.** `test_good_samples_beside_faults.py::test_an_outside_source_that_resumes_within_a_frame_loses_no_more`; `test_sources_take_turns_within_a_frame.py`, whose case with the source of 2fe2898 is skipped without that build; `HoleChain.*`; and `Holes.AnOutsideSourceLosesNoMoreWhoeverHasHeldTheFrames`.

**Cost.** All reasoned; no speed was measured.

- Each copy from a ring has a few more instructions, and each held frame of an outside source 8 more bytes.
- The hold areas' format is now 5. A source from an unreleased build with format 4 still writes, but moves no claimed frames aside until it is built again.
- A source of 2fe2898 that takes over within a frame with holes loses that frame's earlier samples. If it follows a clock back, it drops all frames with holes. A readout node of 2fe2898 lists all frames with holes as missing.
- Sources of 88ce916 have rings of format 1, which no readout node has read since before 2fe2898. That is unchanged.
