# Reading joins two log entries, and cuts samples from blocks of pieces

The size of blocks has changed since: see `reading-striped-records.md`.

## Joining

A record's `Saved` entry may come any number of pages after its `Accepted` entry, and records must come out in order.
One scan that holds triggers until they are saved is simple, but a decision that was 10 s early holds 2 million others
behind it at 200 kHz. It also cannot search by time, since the page with `Saved` need not match the time. Two full scans
would decode every page twice.

The reader makes one scan, and holds at most 32 MiB. When that is full, or the scan ends, a second scan looks up just the
stragglers through the catalog. In the unit test, one lookup by number and one by time in a log of 5,000 pages take no
more than 30 reads together.

## Cutting

A pack may have thousands of pieces of a few hundred bytes, or one piece a module that many records share. A request for
each piece suits neither. Merging the wanted pieces at read time would fetch the least, but cached pieces would then pin
buffers of unknown size. So pieces are grouped into blocks of up to 256 KiB when the index is read, and a block is the
unit of reading, checking and caching. The alternatives were not built.

A checksum covers a whole piece, with all its links, while `get` prints link by link. A module that is larger than the
cache was therefore read once for each link. `verify` needs no order, so it cuts such a record into slices of time.
`get` now does the same, through a temporary file.

## Measured

On a shared 32-core machine with a load average of 70 to 110, once each, with the process's start included.

| Run | Command | Time | Resident |
|---|---|---|---|
| 2 million records of about 3 modules, `demo` profile | `get` of one record | 0.03 s | 16 MB |
| | `list --json` | 2.8 s | 65 MB |
| | `list --key` | 0.7 s | 37 MB |
| | `replay --json` | 2.4 s | 66 MB |
| | `get --json` of 500,000 | 6.7 s | 326 MB |
| | `verify`, 16 threads with 96 MiB of cache each (now 64) | 5.3 s | 2.0 GB |
| One record of 1.2 GB in 573 packs | `get --json` | 7.0 s | 278 MB |
| | `verify` | 2.1 s | 80 MB |

[Long runs](long-runs.md) has later figures.
