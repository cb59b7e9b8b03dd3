# Reading the clients

A model read `client`, `records`, `verify`, `explain`, `output`, `export`, `play`, `python` and `check`, and the first five
were one folder until then. What it found in `release` is [with the export](export.md#what-release-trusts).
The machine was shared.

| Fault | Shown by | Fix |
|---|---|---|
| `Finding` and `Tally` each named two types in one program | `nm` has weak destructors of one of each pair, and the others happened to be inlined | Renamed; lint looks for it |
| The queue before a session, and the player's batches, counted decisions and not bytes | 1,200 lines with the most hits took 1.66 GB, and now 0.15 | Bytes |
| Held records were counted without their gaps | A scan behind a straggler read all 256 pages, with 128 MB of gaps | One measure of a record |
| Python took `modules=charges > 100` for modules 0 and 1, and `b"all"` for 97 and 108 | Saved records | `TypeError` |
| A Python submitter never answered in a forked process | A script | `PluckError`; the fork also leaves the connections alone |
| With host names, export forked while Asio's thread might be in `getaddrinfo` | Reading. The test shows only that no look-up runs at the fork, and that none is lost. | The thread is stopped for the fork |
| A full disk under `submit` was "No such file or directory", at the end. stdio also drops what a non-blocking pipe refuses. | `/dev/full`; reading | `write`, and a notice at once |
| `check` passed a folder that was a link to nowhere, on which `up` failed | A link | It stops at the link |

The source of ext4's `fsync` and of Asio's resolver were open. The other calls were judged from memory of their manuals, and by trying them.

## Queues at run time

Each ran with its data capped at 1 GiB, except the first, and each ended with the right counts.

| Case | Most memory |
|---|---|
| `submit` of 2 million lines, whose events were not read for 25 s | 190 MB |
| The same with no leader, until `--timeout` | 442 MB |
| A stream of lines that are due in an hour: reading stopped at 861,504 | 228 MB |
| `get` and `list` of 400,000 records, not read for 70 s | 99 and 40 MB |
| Python's `waveforms` and `records`, stalled twice for 35 s with a patience of 5 | 130 and 67 MB |
| Python sending 3 million decisions, and reading no outcome | 48 MB |

Of 31 spellings of a decision file, 17 gave the same events, 13 were refused with their cause, and the empty file played nothing.
