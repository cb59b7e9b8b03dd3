# Reading the builder, the storage nodes' client and the links

A reading of every line of `src/builder`, `src/blob` and `src/link`. Each fault got a test that failed before its fix.
All times are from a shared 32-core machine at load averages of 25 to 60.

## Faults

| Fault | Shown by | Fix |
|---|---|---|
| A reply from the builder's own host set the least round trip, so a long path got a short one's credit | A model of a 3 ms path: with one local source of 20, 87 of 250 jobs finished in time instead of over 225 | Only replies through the port reach the credit |
| Such replies also advanced the port's clock, so replies that were only queuing lost their credit | A model of a slow port: 1.2 MB stood in a queue of 256 kB, and healthy nodes were disconnected | A clock for each path |
| Two copies on one host count once the last other host is retired, but only an answer could finish a put, and none was left to come | A hedged pack that was never reported | The writer's periodic check finishes such puts |
| `links.listen = "host"` bound whatever the host's name means locally, which on Debian is 127.0.1.1 | A name for loopback was accepted | It is refused, with the cause. TCP listens on all addresses in that case, but link packets are not authenticated. |

The first two need a builder that has both kinds of source, which no test had. One seed of the simulator in four now has
such a builder. It has not been measured on real machines.

## A record that was stored twice

The guess was that jobs or writes were redone after a timeout while they made progress. That was wrong. With a record of
1 GB, a ring of 4.5 s, and the readout nodes, builders and storage nodes on one contended core, one run each:

| Trouble | Fetched | On the disks |
|---|---|---|
| None but the starvation | 1.00 GB | 759 MB |
| Worse starvation, so that 16 jobs were taken from silent builders. The record was incomplete. | 1.03 GB | 778 MB |
| A readout node paused for 0.8 s; the trigger was handed back after 3.2 s | 1.00 GB | 755 MB |
| The same, handed back after 4.53 s | 1.97 GB | 1,485 MB |

In the last run only 15 of 478 jobs were spoiled. But the planner forgot jobs after a ring's length, and so planned all of
the trigger again. It now keeps the good jobs of a trigger that is handed back.

## Splitting the fetcher

`Fetcher` now sends and receives. `OpenRequests` has what is owed, `SourceWatch` judges who owes it, and `NetworkGauge`
feeds the credit. Credit is held as a `Loan`, so no path can forget to give it back. Each step left the traces of 300 seeds
as they were.

The cost is in instructions, for the unit test that makes 15,000 requests of 150 sources:

| Open requests kept in | Millions |
|---|---|
| The one class | 250 |
| A map with only the sources that owe replies | 272 |
| **A vector, and a bit for each source that owes replies** | 257 |

`bench-building`, in turn with the release and with the map, gave 1.04 to 1.43 GB per CPU-second before and 1.04 to 1.44
after, in six runs each. With `--over-tcp --uncompressed` it gave 0.77 to 0.96 and 0.60 to 0.94, in three. The noise hides any
difference.

## Left as it is

- While one source is at its half of the credit, each step walks the requests that wait for it. The leader's limit on jobs
  bounds them.
- The UDP socket does not use Asio, which has no `recvmmsg`.
