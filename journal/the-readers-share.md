# The readers' share of a disk

## The problem

Beside any write, clients' reads got [a fixed quarter of the time](readers.md). So an export of 10 s of data took 19 s beside a trickle of 16 MB/s, and 2.9 s on an idle cluster.

## Options

Only the last was built.

| Signal | Why not |
|---|---|
| How long the writer stays busy | Writes overlap on a quick disk, so it is always busy and nothing queues |
| A fixed limit for a write's delay | A hard disk's sync alone is over any limit that suits an SSD |
| Writes with a read beside them, against those without | It needs pauses of the readers to get the second kind |
| **Each append against the quickest of the last 10 s** | The share starts again from a quarter with each new 10 s. Otherwise the readers' own delay would become the norm. |

In a model of 200 disks, with 0.1 to 15 ms for a request and 1 to 32 side by side, readers get at least three quarters of the spare lanes, and the writes' p99 stays under three times their own time plus 8 ms.

**It has not been timed on real disks.** The allowance, twice the quickest and 4 ms, may be too much for a p99 within 1.5 times. `bench/beside-readers.py` would show that.
