# The scribe and the porters

## The problem

The sequencer took 2.1 to 2.4 µs for a trigger, and should take 0.5. An experiment had put the two log entries at 0.2 µs and the answers at 0.1, and neither has to be serial.

## Pages

A draft is now a list of Rows. The sequencer only gives each list of packs its place, which is work for each job. One pure function turns header and draft into bytes and a checksum.
It walks the fields of `PageBody`, as the decoder of entries now does, so the layout is written once.

| Option | Verdict |
|---|---|
| Stream entries to the scribe as they come | Not built. It hides the encoding, which is about 2 ms of a page's 7 at 1 MHz. But it wakes the thread in every step, and the scribe would have state that nobody could take over. |
| The scribe places the lists too | Not built. The sequencer could then only guess a page's size, by 84 bytes for each pack of each list. Long windows share most packs, and would have filled pages twenty times too soon. |
| Every page goes to the scribe | Not built. A takeover's pages and a lone trigger would wait for two threads to wake. Pages of up to 16 KiB stay with the sequencer. |
| **One job for each page, when its turn comes** | Chosen. |

**A hand-over alone would not have mended a hung scribe.** A leader names no successor while an entry has waited for half a buffer, and a hung scribe makes entries wait. One that has yet to open its log offers the lead to nobody.
So after 0.5 s the sequencer encodes the same text itself, and the hand-over follows.

A page's exact size is now known only when it is written. So a volume's bytes lag by the pages that wait, and the bound on uncommitted pages counts an estimate.

## Answers

The sequencer passes each porter the Rows that have its clients. It still reads each row's session, to route it and to count open decisions: 12 to 17 ns in a profile.
Sending all Rows to all porters would avoid that loop, but four cores would read each row, and the count that bounds a session would have to move too.

## Whole batches in the inbox

A queue of whole batches beside the sessions' queues was the first plan. It would have been split under any backlog, and so been slowest when speed matters.
Instead a session's turn takes the others of its batch along, unless they are far ahead, and sessions with a backlog let the oldest batch go first.

## Moving a client

A connection stayed with its first porter ([1473](bugs/1473-one-porter-bounds-decisions-with-many-hits.md)). A porter for each of the first four clients only moves that to the fifth.
Closing the session would do, since the client comes back as a newcomer, but it repeats all its open decisions just when the leader is busy.

So the connection moves, by way of the sequencer, whose queues keep both directions in order. The first version chose the new porter by the load that newcomers are expected to bring, which hides the real one for seconds.
The simulator used to tell a branch of an adopted connection ahead of earlier work, which real threads never do. It now keeps that order.

## Figures

`bench-sequencing --array --rate 1000000 --seconds 1 --clients N`, in ns of processor time for each trigger, before and after the scribe and the porters' answers alone (e5c84e1b and 3a1063db).
The builds ran in turn with three new seeds, on a machine of 32 cores with a load of 40 to 70. Other runs of the same code were up to a third quicker, so read the differences and not the levels.

| Clients | Build | Sequencer | Scribe | Porters |
|---|---|---|---|---|
| 4 | Before | 1,365, 1,272, 1,510 | | 542, 503, 626 |
| | After | 1,063, 988, 1,097 | 261, 260, 277 | 576, 567, 669 |
| 256 | Before | 1,636, 1,666, 1,577 | | 526, 559, 648 |
| | After | 1,568, 1,499, 1,190 | 354, 348, 313 | 775, 757, 704 |

So the sequencer gains 22 to 27% with 4 clients, and 4 to 25% with 256. The two changes were not measured apart.

**256 clients still cost the sequencer more than 4,** by 8 to 52% here. In a profile the difference lay in joining the shards' reports and in the records, and hardly in sessions or the inbox.
The likely cause is the pace: decisions that a client has gathered for 10 ms need more different jobs in each batch. That was not tested.

**Real sockets were tried only on that crowded machine,** in single runs of `many-hosts.py`.

| Build | Hosts | Clients | Offered, kHz | Saved | Porters' cores | Sequencer's, and its wait for one |
|---|---|---|---|---|---|---|
| 049bdfec | 30 | 256 | 100 | 98 | 0.39 | 0.31, 0.63 |
| Now | 10 | 4 | 300 | 290 | 0.24 | 0.24, 0.59 |
| Now | 10 | 256 | 600 | 214 | 0.44 | 0.26, 0.61 |

The porters' 3 to 8 µs for each of 256 clients' decisions look like a fixed cost. The pace allows 25,000 reads a second and the commits 36,000 writes, whatever the rate, so final answers were left unspaced.
These runs cannot show where 256 clients saturate, since the sequencer mostly waited for a core. `pluck bench` took 2.0 µs for a decision from 4 clients and 3.0 from 256, so offering 1 MHz needs two or three cores.
It verified the 902,416 records of the second run in 14 s. Neither was tried at 1 MHz.
