# Samples as tables

## The problem

The export has an HDF5 group for each record and a dataset for each link. In a trial, h5py needed 5 s to find a time among 97,000 records, and read 736 small
ones a second. The samples were not compressed, and those that records share were written once for each. The aim was columns that stock h5py reads with no
plug-in, within 1.5 times the stored size on measured waveforms; a time among a million records in 50 ms; and 20,000 small records a second.

## How to code the samples

Storage shrinks the three sets of measured wires 3.7, 4.3 and 5.4 times on windows of 78 samples, so the tables need 2.5, 2.9 and 3.6. These options were tried
in NumPy, with zlib and h5py, on 32,768 rows of 64 channels made of such windows. Simulated links all replay one file, so a channel has the same
pedestal on every link. Real links do not, and the second figure of each pair has the channels shuffled for each window to stand for that.

| Coding, after shuffle | Noisy | Chirping | Quiet |
|---|---|---|---|
| Values, chunks of whole rows, deflate 1 | 2.07, 1.94 | 2.50, 2.29 | 2.88, 2.46 |
| Values, a chunk for each channel, deflate 1 | 3.06, 2.29 | 3.49, 2.74 | 4.57, 3.22 |
| The same, deflate 6 | 3.39, 2.44 | 3.88, 2.93 | 5.03, 3.34 |
| **Differences plus 128, whole rows, deflate 1** | 2.99, 2.75 | 4.32, 3.83 | 4.84, 4.28 |
| The same, with zlib's run-length strategy | 3.26, 3.23 | 4.52, 4.46 | 5.69, 5.44 |
| Values, a chunk for each channel, szip and no shuffle | 3.74, 3.58 | 4.38, 4.35 | 5.50, 4.66 |

Plain values with a chunk for each channel are the easiest to read, and would have passed our own measurement. They miss the aim as soon as pedestals differ between links,
and a small record would touch 64 chunks. szip has plain values and about the best ratios, but HDF5 may be built without it. So the column has differences,
which cost the reader one `cumsum`. Adding 128 keeps the sign out of the upper byte. A checkpoint every 256 rows lets a reader start anywhere. The column is called `differences`,
so that nobody takes it for values.

The writer stays on ISA-L, which the archive's index already uses. By the table, the run-length strategy would save another 4 to 21%. It was not built, since the aim is met.

## Each shared sample once

Overlapping records of a module are joined into a strip, which has its links one after another. Every fragment is then one range of rows. The strips are read as
records of their own, so the one place that cuts samples out of packs stays the only one. Records are joined only if they name a pack in common: a sample's number alone
would join different samples if the clocks were set back within a run.

Files stand alone, so a sample that two files need is in both. The first cutter began a new file at 256 MiB wherever that fell, and we guessed that this would hardly matter.
With long windows it did, and records above the limit would have shared nothing. By default a file now grows until the next would repeat at most 4% of it.

Tables over one stored copy (the run's pages and packs), on `deep` at a sixteenth of its sample rate, with `pluck pulse --poisson`:

| Run | Noisy | Chirping | Quiet |
|---|---|---|---|
| 1,500 windows of 78 samples | 1.22 | 0.98 | 1.09 |
| 250 windows of 38 MB that overlap tenfold, cut at 256 MiB | 1.43 | 1.17 | 1.29 |
| The same, cut where little is repeated | 1.32 | not measured | not measured |

The cost is fewer files, and so fewer workers: two in place of four, and 4.2 s at a load of 72 in place of 1.5 s at 22. The CPU time was about 5 s in both.

## Finding a time

Reading `begin` and `end` of a million records in four files took 71 to 124 ms in 21 tries, which misses the aim. With the earliest and latest time of each 4,096 records in
a table of their own it took 14 to 33 ms, median 20. The worst of nine more, at a load near 60, was 51 ms. The example's reader gives 80,000 to 170,000 small records a second.

## Releasing with tables

As with groups, the layout is spelled out once, and `release` tells it to a file that compares in place of writing. It reads through HDF5's own filters. The comparison is exact, so it
cannot accept a file that was written before a loss and has more than the cluster. It refuses then, which is safe.
