# Seeing where a wait goes

## The problem

On 150 machines the p99 was 0.5 to 1.3 s, and the only figure was the whole wait. A model of the same traffic showed that
a few slow machines set it, and nothing in Pluck could name them.

## Choices

**The leader keeps all the histograms.** Each part of a report already has its builder's two times, so counting them
costs no message, and one question gets every group and node. Histograms in each builder would leave out the very parts
that were overdue and made by another. For the same reason such a part counts against the builder that was asked first.
In `bench-sequencing` at 600 kHz, counting the batches was 0.04% of the profile. The addition for each trigger is
inlined, and was not measured apart.

**They are no part of a status.** Only the monitor and `pluck bench` ask for them. Buckets an eighth wide keep the answer
under 25 kB for 150 builders; the benchmark's buckets of 1% would be 16 times as many. A status carries the five slowest
hosts, in under 150 bytes. Tests pin both sizes.

**A group counts each batch's slowest part,** since that is what its triggers wait for. Then a batch's stages add up to
its time, and what is left over is the network's, as `relay`.

**Four stages were too few.** With queue, fetch, store and commit, and `ready` and `relay` between them, the medians on
striped `wide` at 80 kHz added up to 60 ms, where the median wait was 120. With `intake` and `plan`, another run gave
42 of 53, counting `plan` twice. Both were on an overloaded machine, and medians do not add exactly, so this is only a hint that the rest was ahead of the queue.

**Slow is relative.** A host is slow if its mean is three times the median host's and 30 ms more, for five periods of
2 s in a row. The model's slow machines took three to six times the median. A fixed limit would name every host in an
overload. These limits are a judgement: they have been tried on a throttled network namespace, and not tuned on real machines.

**Bytes and messages are counted in `SocketWorld`,** which answers for them itself. The kernel's counters for an
interface would include other programs, and could not tell the roles of one host apart. TCP's headers and etcd's
traffic are left out.

**Triggers that an outage touches are found from the log,** as only the leader knows what a random selector chose. The
benchmark keeps each wait by trigger, and joins them while it reads the union. Reading 800,000 records of `wide` and
stopping the run took about a second.

## Waveforms

**The configuration names the file's checksum beside its path.** Reading the file while parsing would make every command
on every host need it, `pluck down` too. Now only links and `verify` read it, and hosts with different files cannot mix.

**Each pass of each link starts at another place.** With one fixed place for each link, a sample that is a whole number
of passes old would pass `verify`, and so would two links that drew the same place. The price is two steps in the
values in each pass, which is 9,594 samples for the files that were used.

Replaying is a copy. On `deep`, ten links of 200 MB/s took 0.23 cores. Two files of MicroBooNE's wires were stored in
0.44 and 0.22 of their bytes, with the log.
