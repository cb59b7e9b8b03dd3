# `slow_host` can name a sound host

Status: open

**Found by** a model that wrote none of the code, reading the fix of [1690](1690-the-slowest-hosts-were-not-named.md). It was not reproduced. The alarm is a warning, and nothing acts on it.

**A host that only large triggers need.** `StageMeter` compares parts' times whatever their sizes, and now remembers a host through 30 s without a part. Say that one host's modules get a large trigger every 20 s and no other, while other hosts make small parts all the time. Each adds 2 s to its spell, and the fifth raises the alarm. Before, that took five periods in a row.

**A host that has recovered.** Being relieved anew counts as a late part. But "anew" is judged against the last job of the same group, while a job names the relieved builders of all its shard's groups. So the first job of a group that was idle makes each of them late. If one has been relieved for 10 s by then, the alarm stands until its spell ends, though it may have recovered early in it.

**A possible fix.** Allow a larger part more time, as `Relief` does. Count only the builders of the job's own group.
