# One lost or swapped packet lets a step back pass for a return

Status: fixed

**Found by** a model that wrote none of the code, testing the links and clients.

**How it showed.** A link's clock went 60 ms back as a delay of 60 ms drained, and one packet was lost or two changed places. About 7,990 of 8,000 samples were of the wrong time, in 3 runs of 3, over UDP and from an
outside source. Release 2fe2898 listed a gap.

**Cause.** The fix of [332](332-end-of-a-delay-passes-for-a-return.md) kept "the link was late" only for a run of packets in sequence, so any disorder after the drain forgot it. It also took every lost packet off the step.

**Fix.** Lateness is kept for the whole probation. The finder's cases passed with that alone, but a unit test that loses packets all along still kept wrong samples. So a skip within the slack
no longer counts. Longer losses still do, and enough of them can cover a step.

**Test.** `DelayedLink.NoLostPacketsUndoAStepBack`.

**Cost.** With the first half of the fix, 7 of the finder's 720 random stories, all with wrong timestamps, lost over 0.5 s more, which was listed. Reasoned: a clock that returns in steps within the slack now costs its second.
