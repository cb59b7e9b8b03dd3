# A trigger was told `accepted` after its given-up node was back, and still lost that node's samples

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests.

**How it showed.** A readout process was out for longer than the ring. A job went out, the node returned and acknowledged the claim, and the client heard `accepted`. The record, held up by another link or by frozen builders, then listed the node's links as `readout_unreachable`, though the samples were a second old and in the ring.

**Cause.** The leader's verdict on a node was copied into a job as it went out, and the gaps that came of it went into the record however late that was made.

**Fix.** Each record passes `ReturnFetch` before it is logged. If it blames a node that has answered since, it is put aside, and that node's links are planned again. A sample is missing only if neither attempt got it. An interim record with such a gap is not logged, since it would end the claim. A trigger whose record has gaps and awaits its commit is no longer announced by itself, and gets both events at once.

Planning the whole trigger again would have been shorter, but the other hosts may have dropped its claims after an interim record. Checking a builder's report as it arrives is not enough either, since the node may return between the report and the record.

**Test.** The two tests of a given-up node that returns, in `tests/cluster/test_reach.py`.

**Cost.** Reasoned, not measured. A record without gaps costs one more call. Records around a node's return wait for one more job, and name the true reason for what the node no longer has, such as `overwritten`.
