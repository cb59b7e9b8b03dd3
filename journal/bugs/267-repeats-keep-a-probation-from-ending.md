# Repeated packets keep a probation from ending

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** A UDP link's clock stepped 50 ms ahead and stayed. In each 0.8 s its last four packets came a second time. None of its samples was kept for as long as that went on. Steps of 50 ms and 1.5 s back do the same. The step alone, or the repeats alone, lose nothing in that window, and neither do both at 2fe2898.

**Cause.** `Probation::follow_spell` (`ring/probation.cpp`) takes `proof_` packets that it has `seen` for a step back, and begins the second again, though the link then goes on from its front at the same pace. The fix of [194](194-endless-probation.md) bounds only the new starts that delays cause.

**Fix.** The spell from before packets went back is remembered. It is taken up again if the link goes on from its very end, at its best pace. A first version asked only for its latest pace, and kept wrong samples in 6 of 100,000 random stories, in which a delay ended during a step back.

**Test.** `test_a_new_time_is_believed_beside_repeated_packets.py`.

**Cost.** One of those stories is left: the delay had lasted for the whole spell, so the new time was believed after 0.74 s. Only the samples' values could show that, and a probation does not keep them. [319](319-new-time-believed-too-soon.md) later mended that story by its arrivals.
