# Real links at the full rate, and links that misbehave

Figures are single runs of 10 s on loopback, with ten links of 200 MB/s, from a Clang -O1 build on a 32-core virtual machine
whose load average was between 24 and 85. They show costs, and are no benchmark. No real network card was tried.

## One thread could not receive a module

At 88ce916 one thread received all links of a node. It used a whole core and lost 42% of the frames.

Sockets that share the port by the kernel's hash would put two links on one socket by chance, and all links of a board that has one
source port. A port for each link would change the released layout. So a classic BPF filter on the SO_REUSEPORT group reads
the link's number, which needs no privilege. Threads sleep for up to 1 ms between batches, so packets cause few wake-ups.

| Packets | Each second | The link process, in cores | For each packet |
|---|---|---|---|
| 8,220 bytes, joined (GRO) | 244,000 | 0.6 to 0.9 | 2.5 to 3.5 µs |
| 8,220 bytes, one by one | 244,000 | 0.9 to 1.3 | 3.5 to 5.2 µs |
| 1,060 bytes, joined | 1,953,000 | 0.9 to 1.2 | 0.5 to 0.6 µs |
| 1,060 bytes, one by one | 1,953,000 | 2.4 | 1.2 µs |
| 1,060 bytes, joined, 0.1% lost | 1,953,000 | 2.3 | 1.2 µs |

The kernel's share of the joined runs, which is mostly one copy, was 0.3 to 0.5 cores, and is the floor without a bypass. On
loopback the sender pays for the rest of the kernel's work. That was about 6 µs for a small packet, so `send-links --one-by-one
--mtu 1500` could not reach the full rate. The fourth row was therefore measured with a batching sender and GRO off, and
lost 2% to full queues at a load of 55.

With queues of 64 MiB the first three rows lost nothing at a load of 30, but the first lost 1% at a load of 59, when threads were
held up for over 0.3 s. With 200 MB they lost nothing at loads of 60 to 74. A process without CAP_NET_ADMIN got the machine's 4 MiB, and
lost packets. Several sockets for one link would lengthen that, but their packets would have to be merged by time. The package
raises `rmem_max` instead.

Four things were wrong at first:

- The table was measured with eight threads. On a loaded host the two that had two links each fell behind first, in the sender too,
  so each full-rate link now has its own.
- After a loss every packet is held for `reorder_s`. With one heap arena the threads queued for malloc, and a loss of 0.1% became 75%.
  Each link now has a pool.
- A `pmr::vector` copied its bytes one at a time, which was a third of the time.
- Unlocking a link after each packet was 35% of the time, since it waits for the stores into the ring's cold memory.

GRO joins packets by sender, and the filter sees only the first. So any thread may take any link's packets, under that link's
lock, and GRO is switched off when a joined packet has two links.

## Small packets

A ring cannot describe a hole inside a frame, which is why version 1 has whole frames. Version 2 accepts that a loss costs the rest
of its frame, at most 63 samples, and leaves the rings and their readers as they were. It also names the board, because two boards with
one link number are likely to be clones that share their address too. Nothing in a process can keep the kernel's reassembly memory
from filling, so for fragments there are only `check` and alarms.

## Wrong timestamps

The old sorter moved on to any held packet after `reorder_s`. A test against the host's clock cannot replace that, since links may lead
by 100 ms or lag by seconds. A test of arrival times was written and dropped: a pause of the receiver between two swapped packets
would have condemned a good one. The sorter now follows the median of the last three packets, and measures how long a packet
was overtaken in samples received.

One wrong packet costs its own samples for every shift from -120 to 120 packets, except +1, where the two rivals cannot be told apart
and both go.

Order alone let three cases through, and a fourth that the first list had missed. In `test_link_leaps.py` the build before gave records with
wrong values for the first three, and no alarm for the last.

| Case | What shows it |
|---|---|
| A clock that is ahead for longer than `reorder_s` | The link skips, and its samples then arrive earlier than they ever have, and before they can have been taken. A delay only makes a packet later, so unlike the test that was dropped, no pause feigns this. The kernel's arrival time keeps a pause from hiding it. |
| A clock that goes back, and runs on past what it had sent | Four packets in sequence contradict the ring |
| A packet under `reorder_s` ahead, whose place's true packet is lost | It came just in the turn of a packet that never comes, and overtook more than three |
| A lagging link's last packet, stamped in the host's past | It skips more than the silence before it explains, and nothing follows |

Holding a leap's packets until the link returns would need a second of memory for each link, 200 MB, and would stall its triggers. They are dropped
instead. A clock that is really stepped away from its host's so loses one second, as a listed gap. Dropping for good would silence a link that was
corrected while its host was wrong. The cost of the kernel's timestamps was not measured.

What stands leaves no evidence: a true link gives the same packets at the same times.

| Wrong | Looks exactly like |
|---|---|
| Up to three packets or 2 ms off, and no true packet contradicts it | A loss beside a swap, or jitter |
| Stamped as an earlier packet that was lost | That packet, delayed, and a loss of this one |
| A link that lags leaps towards its host's time | A dropped backlog, or a correction |
| A clock that stays off by under 100 ms | A link with that offset. Only timestamps say when a sample was taken. |

## Short queues

`pluck check` faulted a queue under 50 ms and only noted one under 64 MiB, and `pluck up` started with any. So a user without CAP_NET_ADMIN lost packets by
default. Linux's usual `rmem_max` of 208 kB would take 240 sockets for each link to make up for, so all three of `check`, `up` and the link node now refuse a queue under
250 ms. That is a little below the 335 ms with which the runs above lost nothing at a load of 30. A short packet counts as 512 bytes, an estimate of what the kernel charges.
The machine's `rmem_max` was left as it was, so the full rate under a raised limit was not run as an ordinary user.

## Two senders

Holding a newcomer's packets until the old sender has proved silent would save 0.2 s of samples at a restart. But a change of sender must
leave a gap anyway, or a complete record could mix two boards. Silence counts only up to the last time that the queue was
seen empty, so a frozen receiver hands no link over.

## Deleted rings

A deleted file cannot be linked again. Copying it to a new one needs twice the memory, and moving to an empty one loses the buffer.
Its users' descriptors in `/proc` still open it, so each leaves a symbolic link to its own. After `pluck down` there is no
other user, and an outside writer frees the memory and waits for new rings. A writer with a copy of the configuration could be led to the rings of
the node with its address, but a test stand's file would then write into production, so that is an error.

## The tests at 88ce916

| Test in `test_link_faults.py` | Failed because |
|---|---|
| a second sender | a complete record had the other board's values |
| a wrong timestamp, 10 and 90 ms | the record had wrong values |
| the full rate | records were incomplete |
| the kernel's queue, `rmem_max`, a restarted board | there was no alarm or fault |
| losses by cause | small packets were refused |
| `down` and `up`; a copy of the file | the writer said nothing |
| deleted rings | records stayed incomplete, or `up` hung |

The two tests of the MTU were not run on it, as its `send-links` has no small packets.
