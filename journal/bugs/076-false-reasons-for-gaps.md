# Gaps were given false reasons

Status: fixed

**Found by** a model that wrote none of the code, testing samples, and others, testing the trigger service and the links.

**How it showed.** A link was silent for 8 s while the builders were frozen. The samples that it never sent were listed as `overwritten`, and `explain` blamed a readout node that had run throughout. Samples that were lost with a host's rings were listed as `link_gap`, and `explain` blamed the link.

**Cause.** `Ring::why_missing` said `overwritten` of any frame that was a ring's length behind, also of one that was leapt over. New rings knew nothing of the time before their first sample, and called all of it `link_gap`.

**Fix.** Samples between two stretches of the writer's history are a `link_gap`. New rings note when they first hear of the cluster, and if it has had triggers, earlier samples are `overwritten`, for which `explain` names the readout node. A new reason would have broken programs that know the released ones. `readout_unreachable` would not do, since the leader asks again for such samples from a node that answers.

A cluster that has never had a trigger looks new, so its lost rings still give `link_gap`.

**Test.** The first two in `test_true_reasons.py`, and `RingWriterTest.ALongSilenceIsALinkGapHoweverOld`. The soak's checker now allows `overwritten` where it allowed `link_gap` for a power cut.

**Cost.** None, by reasoning. The new word lies in the rings' padding.
