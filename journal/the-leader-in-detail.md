# The leader in detail

The manual has [the outline](../docs/internals/architecture.md). These are the thresholds, reasons and rare cases that it leaves out. They held at 0.2.0.

## Shards

The leader's *sequencer* tells retries, admits, numbers, joins records and writes the log. All work for single modules and jobs is done by *shards*. A shard owns
a block of groups with all their hosts. It claims their samples, plans and hands out their jobs, and reports its piece of each record.

| Readout hosts | Shards |
|---|---|
| Fewer than 8 | One, with a thread. On fewer than 8 cores it shares the sequencer's. |
| 8 or more | One for every two cores that the trigger node may use, and 8 at most. Each has a thread, and its own connections to its readout nodes and to all builders. |

Groups that have a host in common are in the same shard, so a layout that links all hosts has only one. Shards end with their leader's epoch, and a new leader fills its own from the log.

The sequencer never waits for a shard. For the hold areas it takes the sum of the unsaved windows, or the time that all modules' windows cover if that is less. It finds their overlaps only if that does not fit. For the disks it takes each shard's
last count, and adds all that it has accepted since. New decisions wait only while all shards are far behind. Otherwise a shard's lag counts as the wait of its groups. If one is silent for 0.3 s, the leader stops writing to etcd, and so is replaced.

## Sharing

A sample leaves its readout node once, however many windows it lies in, so a hot link sends at most its own rate. A
late trigger shares with any job that is younger than the buffer, and whose triggers were accepted in the same run and volume, and under the same exclusions.
If a link had stalled or was out of reach, it asks again for that link alone. Samples are fetched again only if
their pack is lost, or a new leader cannot learn of it. While the disks have room to spare they are also fetched again after any takeover, after a storage node with one of the group's packs has died, fallen silent, returned or found damage,
and to overtake a later class that is still working on them.

Windows of 20 ms or more that end at about the same time on a module are planned as one, and their records share one list
of packs in the log. So a long window costs the leader about as much as a short one. Its record may wait for a further
thirty-second of its length. A record shares at most 393,216 packs, divided among its modules, and fetches the rest again.

## Groups and classes

A *group* is the modules that have the same readout hosts: on striped `full`, ten modules on ten hosts. Sets of hosts that mostly
overlap are joined, and so are neighbours until at most 32 groups are left. A host with 750 readout nodes or more is split.
Each group has its own queues and admission, so a slow or dead host delays only its own group.

Every 10 ms, or 2 ms with one readout host, all groups hand out a job for each class that has work. An idle group sends its first at once.
Between hosts, a job with under 256 KiB for each waits for as many ticks as the group's jobs take, and four at most. It does so only if one of those hosts is short of processor time.
A job has at most 2 MiB for each host with a builder, and 8 MiB in all. Where each builder has 4, 6 or 8 GB/s of links, the 2 MiB and the
number of bulk jobs are two, three or four times as much, and it may have 18 jobs of a class. Where such hosts share each module, a job of small triggers
may have 3 MiB for each, and 32 MiB in all. It goes to the least loaded builder that is on one of the group's hosts or on no readout
host, and to any builder if none of those answers. A record names a job's packs as one list, which each log page has once.

| Class | Holds | Full jobs at a builder |
|---|---|---|
| reserved | Small triggers of a type with a reserved share, and of a modest client in an overload | 12 |
| normal | Other small triggers | 12 |
| bulk | Large triggers, small triggers' work on modules that are over their share, and retries | 3 (about 11 on striped `full`), or 12 while normal jobs queue |

A trigger is large if it has over 16 MiB. One on more than 32 modules is large if it would fill a quarter of a job in every group,
which is 512 KiB on one machine and 30 MiB on `full`. Smaller ones on that many modules are bulk while they [flood](hard-traffic.md#triggers-on-all-modules).

A module's fair share is a quarter of its samples, or four times what its shard's median module asks for if that is more. A module that
gets 20 ms of samples ahead of its share is over it, until it has asked for less again, if only for 10 ms. Refused triggers count too.

## Retries

A builder that gets no answer from a readout node in 0.5 s defers its links, and stores the rest of the job. The leader keeps those packs,
and asks for just the deferred links when the node says that it has their samples. Later jobs leave the links out meanwhile. Only the triggers
on their modules wait. When the wait ends, they get their records oldest first. If that is much work, it goes half again as fast as they came, so that new triggers do not queue behind it.

Once a node has been silent for a second, the leader logs an *interim record* for each trigger that lacks only its links, and has others. When that is committed, the
other hosts drop the trigger's claims, so their hold areas do not fill. A new leader takes their links from the interim record.
A trigger with a pack on a storage node that has come into doubt gets none, and keeps its claims.
Those triggers still count against the silent node's own hold, so it can keep them all if it comes back to a stall.
The same is done after 3 s for a node that no builder reaches, or one of whose links is still waited for.

Once a node has been silent for the length of the buffer, records list `readout_unreachable` at once. A leader that cannot commit
or hears no builder gives no node up, and counts the silence anew after that, since it may be the one that was cut off.
Silent means for the builders too: after 0.25 s without an answer, the leader sends its claims through them. Jobs go to builders
that reach their nodes, and a new leader learns from etcd and from the builders how long a node has been out. If a node answers again before
a record that lacks it is logged, its links are fetched again.

A node may answer the leader and yet deliver nothing, as when its port drops large packets. So nodes are also judged by their work. A job goes to a builder that has not
failed at it, and a builder that twice finishes none of its jobs is relieved. A node that has left a job unanswered in three tries and for a second is *failing*: it has an alarm and dead time,
and its triggers get interim records and are not `accepted`. Once a job has been tried in vain for the length of the buffer, and 4 s at least, it lists those samples as `readout_unreachable`.
So does each later job that is larger than any which the node has lately delivered, and four a second are still tried. A node that delivers any pack larger than a packet is only slow, and is not failing. Nor is one given up that echoes a packet of 9 kB to the leader. Triggers that were `accepted` before wait for as long as the node answers. Only requests over open connections count, and only if another node delivers, or no other fails.

## The record stage

What the jobs give for a trigger is joined into one *draft* of its record. The draft awaits the first of these that applies, and others pass it meanwhile.
Most await only their samples and their commit.

| It awaits | When | Rule |
|---|---|---|
| Its samples | At first. After a takeover, only those that its interim record lacks. | R6 |
| Returned links | It lists a node as unreachable that has answered since. Those links alone are fetched again. | R4 |
| A node's word | It is complete, an earlier leader recorded the same time, and a node of its modules has not answered this one | R2 |
| A second fetch | A storage node with one of its packs came into doubt while it waited. The first fetch's packs stay only if they have more. | B2 |
| Mending | The same, if room is short or it has over 4,096 gaps. The copies are checked and restored, and it is fetched again only if that fails. | B2 |
| Its entry | It is final. One with very many gaps takes several pages, one for each write to etcd. | T2 |
| Its commit | It is appended | T1 |
| Its copies | It is committed, but a pack is in doubt. If one is lost, the log notes that before the client hears `saved`. | B2, S7 |

## Dumps

A dump gets its number and its entry in the log like any trigger, and uses no shard, job or builder. The sequencer gives each readout node a standing order for its *share*,
which that node writes by itself. Orders that get no answer in 0.2 s also go through a builder.

| Step | When |
|---|---|
| Admitted | The cluster has room for two uncompressed copies, each readout host for those that its disks would get, and no writer would fall behind by more than the buffer and half the hold. Ordinary triggers then leave that much of the cluster's room free. |
| `accepted` | The log says that each node has the order, but for those that are given up |
| Written | Each share has a first copy. `run stop` and `down` wait for this. |
| `saved` | Each share has two copies, and the record is committed. Its page repeats the decision and the run's settings, and names each share's manifest. |

Every page's state lists the open dumps, so a new leader only gives the same orders again. A dump holds up no volume, and no page once it is written.
Open dumps of one run that overlap are one volume with one order, and get their records together. A dump keeps the exclusions under which it was accepted.

Once a node is given up and the window is over, another readout node finishes its share and lists the rest as `readout_unreachable`. It waits for any storage node that may have some of it,
until that returns or is retired. Nothing waits for a host that never took the order.

## Admission

| A trigger is `busy` when | Who is turned away |
|---|---|
| A module's unsaved windows, counted once where they overlap, would not fit `hold_s` on one of its nodes | Triggers on that module |
| A readout node has 1.8 million unsaved windows, counted once for each of its modules, and has no room to note many more | Triggers on its modules |
| A million triggers are unsaved | All. From three quarters of that on, triggers on silent readout nodes. |
| The work ahead of it would take longer than `max_wait_s` | If that work is normal, triggers on the group's modules. If it is bulk, large triggers on them, and any on those that are over their share. |
| Its client sends more than its part of the leader can take | Triggers of that client |
| So many triggers were sent ahead of the same moment that planning them would take longer than `max_wait_s`, at an assumed 100 ns for each module | Early triggers that would be planned with them, but for those of modest clients |
| The disks have no assured room for it and the accepted triggers, and to store them all once more | All |

The wait is the age of the oldest job of the group and class, or their bytes at the speed at which they were last seen to drain, if that is longer.
A burst may use the whole of `max_wait_s`. When that runs out, the backlog is held at a quarter of it until the overload
ends. A type listed in `shares` has that part of the wait and of each hold area to itself, and other types get the rest,
which shortens their longest window too. Clients can subscribe to each module's busy state, and
`pluck livetime` adds it up.

### Stalls

A stall does not show whether there will be room in a moment. So a decision that finds none is put aside and judged again, the oldest samples first, while its client's later ones go on.

| Stall | Decisions are put aside |
|---|---|
| The leader is frozen, has no etcd or is taking over | Throughout, and for one wait afterwards. That time does not count against a client's queue, and credits are lifted. |
| No page is committed, no job finishes or no room is allocated | From when its length would make them `busy` until it has lasted two waits, and for one wait afterwards. In between, `busy` comes at once. |

A hold area that fills sooner than that gives `busy` at once.

A wait is here `max_wait_s`, or half the buffer if that is less. A decision is judged for the last time 0.1 s before its first sample leaves the buffer, and at once if 64 MB of them
are waiting. The busy state and the dead time are the same as if they had been refused.

## Clients under overload

Each client's connection has a queue at the leader, and those that have decisions waiting get equal parts of its thread.
The search of the log for old retries gets a bounded part too.
A porter gathers decisions for 40 µs for each of its clients, from 1 to 5 ms, so many small batches cost the thread little.
While 25 clients or more have open decisions, the leader asks all to leave 40 µs for each of those between their batches, and 10 ms at most. It spaces `accepted` as far.

A client whose queue is older than `max_wait_s`, or is a large part of 48 MB of waiting decisions, gets a *credit* for as many
decisions as the leader takes from it in 0.1 s. For each further one that is valid it sends only the time and a 32-bit hash of the key. The leader
asks for the whole of any that may be a retry or too late, and refuses the rest at once as `busy`, with the detail `client backlog`.
A credit that leaves the client's queue empty after such a refusal is doubled, so a client that sends in bursts recovers.
The share of all decisions that is refused in this way is logged as dead time. A type in `shares` needs no credit while it keeps to its part.

A client is *modest* while it asks for less than half of an equal share of the samples. When others have built up a backlog, its
small triggers go past it in the reserved class, and its busy state leaves that backlog out. Full disks and hold areas turn it away as they do any client.

Waiting decisions take at most 85 MB, 1 MB at each porter, and one read from each connection. About 3 MB of them, and at least one batch of each client, are also kept decoded, at up to 25 times their size.
Beyond 64 MB the leader stops reading from the clients with large queues.

## Takeover

The leader writes to etcd at least ten times a second. The standbys follow the log, and one raises the epoch when those
writes have stopped for 0.6 s, when the leader is cut off, or when [its process has ended](a-quick-takeover.md). It commits two pages
before it answers anybody, then claims and finishes what is unsaved. Each page lists the earlier ones with records that have not been called `saved`,
and it checks their packs if a storage node is in doubt, as all are for the time before its process started. Every write to etcd swaps the whole value, so a
deposed leader can neither commit nor confirm a refusal. It goes on across holes in the log, and gives up
the triggers whose records may have been in one.

A leader asks etcd to be led by the member on its own host, if there is one, so that a swap takes one round trip. The loss of that host
therefore costs an election in etcd as well, and 1 to 1.5 s in all.
While swaps are held up, it times all three members. If etcd's leader has 0.75 s of hold-ups, and the others a quarter of that at most, it is asked to hand over.
It gets the lead back after a minute at the earliest, once it has answered promptly for 2 s.

A busy leader does not look dead. Each of its loops does a few milliseconds of work and leaves the rest to the next step,
and a new leader takes up what it inherits in the same way. New decisions wait until that is in jobs.
Triggers that were sent ahead take turns with new decisions and commands once their windows have ended.

If a step is too long all the same, the next leader inherits its cause. So a node that was deposed after a step with over 0.1 s of work
allows later leaders three times that step's length, for a minute or ten such steps. Once each node has had its turn, one is left to finish.

A standby is ready while it has read all that the log had 3 s ago. Otherwise it says `catching up with the log`.

A client that has not reached the leader for a second goes through a standby, which relays up to 64 such clients.

When etcd has lost its quorum for good, as after `pluck down`, its members form a new cluster. The first leader then asks
every storage node for its newest page and every host for its note, and goes on from that page. If too many nodes may have lost pages,
or a witness tells of other commits, the standbys only serve reads until an operator runs `pluck salvage`.

### A leader that is cut off

A standby that reaches storage and a builder also takes over when one of these has lasted for 0.6 s:

- The leader says that it reaches no storage or no builder.
- The leader says that a readout node is silent, and a builder that answers the standby but not the leader reaches that node.
  A standby that lacks some of the leader's builders waits for half the buffer.
- A client asks to be relayed, the standby does not reach the leader either, and the leader accepts nobody's triggers.
  A node that has just been deposed lets 10 s pass first.

If the leader withholds `saved` and hears nothing from several storage nodes, a standby takes over once one of those has answered it,
provided that it hears all the others that the leader does.

### A planned hand-over

The trigger nodes keep probing each other. To hand over, the leader offers the lead in its probes to one standby, and goes on working.
That standby catches up with the log, connects to the readout nodes, and says so. The leader's next swap in etcd commits its last pages and names the successor, which takes over at once, as above.
The old leader closes its sessions. Clients then ask all trigger nodes, and the successor keeps them waiting until it can welcome them.

If the standby fails before it is named, the leader stays. If it fails afterwards, the others take over after the usual 0.6 s.
A leader whose commits have stalled for half the buffer does not hand over, since only it keeps the samples of the triggers that are not committed.

### A leader on a slow machine

Each trigger node measures the time in which its threads wanted to run and could not, and how long its probes take. Work never counts, so an overload is not slowness.
A *hold-up* is a wait of 50 ms or more. Each counts for 0.25 s at most, and their sum sinks by 50 ms a second.
A standby has little to do, so a leader that runs badly asks both for an *audition*: for 0.4 s they take all that they can get of one core, and for 0.4 s they wake every millisecond.

| The leader hands over if | To a standby that |
|---|---|
| It cannot run for a third of the time, for 0.8 s | could run 1.5 times as much in an audition, or 2.25 times on the same machine, and lost a third less. It must also have got 1.5 times the cores that the leader uses, or a whole one on another machine. |
| Its halts add up to 0.75 s of hold-ups | has a quarter of those at most, and lost under a third of an audition |
| Its probes to both standbys do | has a quarter of those at most. First the leader has etcd's member on its host give up the lead of etcd. The standby does not wait to be named. |

That takes one to two seconds for a severe fault. The node then neither gives nor takes the lead in this way for 10 s, and for four times as long whenever it has to give way again soon.
The leader's log gives the cause.

A processor that runs slowly but all the time looks like an overload. A slow network is found only if the trigger nodes are on three hosts, and all answer. In those cases use `pluck handover`.

## Its folders

| Folder in `src/trigger` | Holds |
|---|---|
| `intake` | Clients' sessions, decoding, and telling a retry from a new decision |
| `admission` | Whether there is room, and the dead time when there is none |
| `shard` | A shard, its thread, the two queues, and the sequencer's end of them |
| `planning` | From triggers to jobs, and from finished jobs to pieces of records |
| `record` | Joining those pieces, and deciding when a record is logged and when it is `saved` |
| `dumps` | Admitting dumps, ordering their shares, and logging their records |
| `commit` | Writing log pages, and the swap in etcd |
| `peers` | Claims on the readout nodes and the routes to them, each module's clock and state, and which builders answer |
| `handover` | Measuring its own machine, probing the other trigger nodes, and moving the lead by plan |
| `volumes` | Cutting, closing and freeing volumes, and giving them to archivers |
| `standby` | Following the log, finding its end, taking over, and relaying clients |
