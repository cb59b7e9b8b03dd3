# Reading fetches pieces, and joins the requests of neighbours

## The problem

On striped `full` a record lies in a pack of each of its readout hosts, and each pack also holds the rest of its batch.
Readers fetched blocks of up to 256 KiB (`reading-records.md`), which is most of such a pack.
`tests/unit/records/striped_reading_test.cpp` models one group of ten hosts, with records of 400 kB and a fifteenth of the
cache of one thread of `verify`. It showed a second cost, which the design had not foreseen: once a batch outgrows the
cache, a scan reads each block again for nearly every record.

## Options

"Joined" pieces hold all of a batch's windows on one link, as builders first made them. "Cut" pieces end once they hold
12 KiB. Bytes are those read for each byte stored. Requests are for each record, indexes included.

| Unit of reading | Pieces | One record, 20 kHz: bytes | requests | A run, 80 kHz: bytes | requests |
|---|---|---|---|---|---|
| 256 KiB | joined | 6.4 | 23 | 7.9 | 18 |
| 256 KiB | cut | 6.5 | 22 | 9.8 | 17 |
| A piece | joined | 2.6 | 22 | 6.6 | 19 |
| **A piece** | **cut** | **1.02** | 33 | **1.00** | 21 |

So both changes were needed. The reader notes the pieces that it wants, and then asks for neighbours in one request, across
at most 12 KiB of unwanted samples. Pieces that together have under 4 KiB still form one block.

The cost is in requests. A run at 20 kHz, whose batches just fit that cache, was already read once, with 4 requests a record,
and now takes 21, of about 8 kB each. It took 25 while the reader asked for more after each answer, so it now waits until
half of what it asked for is used. Fetching whole packs during scans would save those requests, but that is the second row.

A pack's name does not say which links it has. That would save nothing here: each host of a group has a link of each of its
modules, so a record needs every pack of its batches, and the indexes are the 2% above.

## One machine

A run of `wide` at 100 kHz for 5 s, on a loaded machine, built with Clang at -O1. In five runs each, `verify` took 7.6 to
10.7 s of user time before and 8.0 to 10.9 s after. Its system time was 2.0 to 2.7 s before and 2.4 to 3.6 s after, for a reason
that was not looked for. The last three pairs took 1.8 to 2.2 s on the clock before, and 1.8 to 2.4 s after. The export of a run at
5 kHz took 19 to 21 s of user time before and 16 to 21 s after, in two runs each.

## At the real shape

`tests/sim/scenarios/real_shape_test.cpp` sends 600 triggers at 20 kHz to 153 simulated hosts. The samples compress to 0.40.

| | Network bytes for each byte of the union | Leader's messages for each trigger |
|---|---|---|
| Groups, with one builder for a whole batch and both copies remote | 1.71 | 2.0 |
| Parts by host, with a local first copy | 0.42 | 1.8 |

Reading it all back moves 0.42 bytes for each byte, the log included. With one host dead, under 100 triggers a second, nothing was refused,
and triggers that needed none of its links waited at most 50 ms. Steps take no time there, so that is the protocol's part of the wait alone.
