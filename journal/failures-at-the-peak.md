# Failures at the peak

## The problem

Pluck's bounds were made for 20 kHz. At 972fa891, on 30 loopback hosts at 250 kHz, a takeover beside a frozen host took 4.2 to 5.9 s and refused over a million triggers. By arithmetic, promised samples were written off after 4 GiB of log, which is 47 s at 1 MHz.

## Waiting without end

That bound existed because a trigger node that starts read all of the log from the oldest unsaved trigger on.

| Option | Why or why not |
|---|---|
| A larger bound | A start after an hour at 1 MHz would read 330 GB. |
| Every waiter's number in every page's state | A lost rack has hundreds of thousands of them. |
| Interim records in the catalog | No bookkeeping in the leader, but the catalog's entries from format 5 lack them. |
| **Stretches of saved triggers, and the pages of interim records** | Chosen. The catalog then finds the pages that accept or save the others. A saved trigger stays saved, so a list that is old or coarse is still right, and the leader needs to visit only 128 batches for a page. A calm log has no list. |

In the simulator, a start beside one waiter then asks for under a quarter of the pages, most of which are for its keys. It was not measured on a long log.

**The waiters still keep the whole log on the disks.** A volume is archived as one stretch of pages, up to its last record, and readers of a run go through all of them. To free the pages between would need volumes with holes. So the disks bound the wait: at 91 B a trigger, each of three copies grows by 65 GB an hour at 200 kHz.

## A takeover beside triggers that wait

The plan was only to judge before planning. Reading the code showed a second queue: each client sent all of its open decisions again, oldest first, so its new ones stood behind seconds of retries. That backlog also made its decisions late, and so `busy`.

- The leader resumes the rows that need a silent node last, at about half a million a second. It still tracks and claims all before it judges.
- A client with over 4,096 decisions that a leader has judged sends those again at 1.25 times the pace of their windows, within 4 s. Those nearest to the present go first. Oldest first would have put the ordinary ones, which were just under way, behind all that wait.

## A lost rack

`bench-sequencing --array --rate 300000 --seconds 22 --lose-hosts 20 --outage 16 --seed 1` had turns of 81 ms on the sequencer and 73 on a shard. The guess was a hash table that grows. Samples of those turns showed otherwise:

- **The shard.** The rack's busiest modules nearly fill their holds. Each Keep for each silent node walked through all of their claims, to see whether they fit. That now waits until the node answers. Of twelve sampled turns over 50 ms, that leaves two, which have other causes: one of 86 ms frees windows.
- **The sequencer.** A question about such a module counts up to half a million windows. [Counting only that module's triggers](counting-a-tight-module.patch) lost: the longest turn was 84 ms, and the mean cost 3.56 µs against 3.69, which is within the noise of that busy machine. So that turn remains.

A trigger that lacked only a silent node also went on counting against the windows of all its other nodes.

That trial still refuses 116,000 triggers, which it does not sort by whether they need the rack. **No waits were measured on a quiet machine.** `bench/peak-faults.py` plays the cases.

## The constants that 1 MHz or a month reaches

We went through the 560 integer constants of the nodes and the client. Most bound one step, one message or one cache, and the work then goes on in the next. These bound what the cluster takes:

| Bound | Reached | Now |
|---|---|---|
| 4 GiB of log in a wait | After 47 s | Gone at format 6 |
| 2^23 unsaved triggers, of which waiters get three quarters | By 6 s of early ones | By the memory, up to 2^24 |
| 1.8 million windows on a node | By 1.3 s of waiters on 30 hosts, or 9 s on 200 | By the memory where the holds have fewer frames than that. Otherwise it stays, since the stored Keep has no more room. |
| 2^40 triggers in a run | After 12.7 days | The leader rolls the run over |
| 2^20 open decisions or 256 MiB in a session | By 1 s of waiters from one client | Stays, since leaders of 972fa891 enforce it. The client then waits, so such a rate needs ten sessions or more. |
| 512 MiB of unjudged decisions, and of postponed ones | By an outage of 2 s | Stays. Later ones are `busy`. |
| 256 MiB of uncommitted log | By a stall of 2.9 s | Stays. `max_wait_s` is reached first. |
| 2^22 uncounted windows | By 1 s of waiters | Stays. It costs time, and refuses nothing. |
| 2^44 decisions in a client's life | After 200 days | Stays |
| 2^26 archive jobs in an epoch | After two years, at one a second | Stays |
| 2^48 jobs of a shard in an epoch, and 2^31 volumes in a run | Never | |
