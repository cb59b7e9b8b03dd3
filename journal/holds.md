# Claims cost nothing until they are old

## The problem

Claims must survive `kill -9` at any instruction. They arrive with every fetch and several times a second from the
leader, and nearly all end within 200 ms. A few stay for as long as the rest of the cluster is down.

## Options

These were compared on paper. Only the one chosen was built.

1. **A count or a bit for each ring slot.** Every fetch and every `Keep` then touches memory for each frame that it
   names, and a claim in the future has no slot yet.
2. **One range for each module,** covering all its claims. Cheap, but one trigger that is 2 s late claims 2 s of the
   module, which is more than the hold area of `deep`.
3. **Keep the messages.** The `Keep` is stored as it arrived, in the older of two copies. A fetch appends 40 bytes for
   each range of a module to a circular queue. One comparison says whether the oldest claim is due, and only then are
   they turned into sets of frames.

## The choice: 3

Each change takes effect by storing one word, so recovery is only reading. A test kills a child process 200 times while
it churns claims and hold slots, and checks each time that a standing claim is served whole.

Measured on a shared 32-core virtual machine, with the program that [rings.md](rings.md) describes:

| | 1 channel, 150 links | 64 channels, 10 links |
|---|---|---|
| Copying into an untouched hold area | 0.9-1.2 GB/s | 0.8-1.1 GB/s |
| A `Keep` of one range a module, while a fifth of the buffer is held | 0.15-0.26 ms | 0.02-0.03 ms |

## What the starting design leaves out

- **The margin can be too short.** Ten links of `deep` that are claimed without a break need 2 GB/s, and memory is slow
  on first touch: usually 1.0 to 1.4 GB/s here, and 0.24 GB/s in the first run. Starting the copy up to half the buffer
  sooner was not enough: on a loaded machine an accepted 5 GB trigger
  lost 1.87 GB as `overwritten`. So a node with fast links now touches its hold areas at the start, which costs half as
  much memory again. `up` had counted that memory all along.
- **Touching takes seconds, and the node called itself ready meanwhile.** A 5 GB trigger straight after `up`, with the
  cluster confined to six cores of a machine at a load of 160, lost samples, and each of the gaps that were
  read said `overwritten`. Now `ready` waits for the touching. The same trial was then complete at a load of up to 360,
  with `up` taking 25 s instead of 6. On all cores, at a load of 220, `up` took 7.8 s instead of 5.7, and all three tries
  were complete, one of them before the change. A node that is restarted still answers at once.
- **Frames fall due by the host's clock, not the link's progress.** A link that resumes after a stall overwrites slots
  out of turn, with no warning.
- **Old epochs outlive their cluster.** If a cluster's folder is deleted without `pluck down`, the stored `Keep` makes
  all of a new cluster's look outdated. So the file's name depends on the cluster's certificate.

## The margin is too short for a second fault

When saving has stalled, claimed frames cross the margin all the time, and a readout process that is away for a second loses some.

| When a frame of the `Keep` is copied | Result |
|---|---|
| At the buffer's age, or sooner if much is claimed | In the simulator, an outage of half the buffer lost samples at 2 of 16 moments in a stall |
| Sooner also by the time for which the oldest claim has stood | None of those 16. **A wrong guess:** the count began again whenever the oldest claim changed or the process restarted, and a late window had no time to earn it. Each of the three lost samples on 6 seeds of 6. |
| Always at half the buffer | Not built. Every window that comes later than that costs a plan and a copy, though it is saved 10 ms on. |
| At half the buffer, and not before it has been claimed for 0.25 s | **Chosen.** None of those cases loses a sample. |

The 0.25 s lets the next `Keep` drop a late window. It leaves that window open to an outage meanwhile, so the node holds back
`Kept::through`, and with it `accepted`. That saves no sample: it makes `accepted` true. If the process goes away before
it has acknowledged, `accepted` waits for its return.

Fetches' claims are copied only at the buffer's age, since no trigger is accepted on their strength. Nothing can be done for
samples that a link has yet to write when the outage begins. The first version released the acknowledgement only when no new plan was
waiting, which a stream of `Keep`s could put off for ever.

Measured on a shared 32-core virtual machine at a load of about 20:

| | Before | After |
|---|---|---|
| `deep`, builders frozen, a window 1.2 s late, readout nodes frozen for 0.7 s at `accepted`: complete records | 0 of 3 | 3 of 3 |
| … and the wait for `accepted` | 0.09 to 0.11 s | 0.40 to 0.41 s |
| `demo` with a 3 s buffer, 5 kHz for 10 s, 1% up to 2 s late: frames held, and readout CPU | 0; 0.74 and 0.74 s | 0; 0.76 and 0.78 s |
| `wide`, 500 kHz for 6 s: the same | 0; 3.4 s | 0; 3.1 s |

`soak --only fault_in_stall --seconds 300 --seed 416289` does not tell the two apart: neither had an incomplete record, and both
failed flatness on the leader, which went from about 43 to 96 MB.

## `accepted` without the node's word

The leader used to stop waiting for a readout node after a second of silence, so that one dead node could not hold up every `accepted`. The manual
named that as an exception, and the brief has none. One record in a soak of 21 minutes fell into it. The leader was cut off from the readout and storage nodes
just after a commit, said `accepted` a second later, and had no successor for 11 s. The sample was `overwritten`.

| Option | Why |
|---|---|
| Stop waiting only while the leader can commit | Not built. It would have covered that case, and left the exception. |
| Check each trigger's own nodes at every review | Not built. At 500 kHz that is thousands of triggers, several times each. |
| **Pass the silent node over as before, but skip its triggers, and look at all again when it answers** | Chosen. It costs one flag while all nodes answer. |

No sample is saved by this. It makes `accepted` true, at the price that it may come only with `saved`.

## A Keep that outgrows its message

Admission bounded the samples that are claimed, but not the number of separate ranges, and a message has at most 16 MiB. This was
found by reading, and then provoked: 1,000 modules on one readout node, the builders frozen, and 5,000 short windows on all
modules. The node was never told of them, and all 5,000 records were incomplete. Now 1,800 are complete and 3,200 are `busy`.

| Option | Why |
|---|---|
| Merge neighbouring ranges until the Keep fits | Not built. The gaps between them would take hold space that admission had not set aside. |
| Send a Keep in parts | Not built. It would no longer replace the one before in one step, and the node's stored copy has the same limit. |
| Count the separate ranges | Not built. Saving a long window can split one range into many, and by then nothing can be refused. |
| **Count each node's unsaved windows** | Chosen. It never undercounts. The counting and the check take 0.8% of `bench-sequencing`'s profile. |

## Telling a stalled link from a paused node

`clock - written > link_wait` needs no state, but is wrong when a whole host was frozen and the readout process wakes
first: it would give up on samples that are about to be written. So the node counts only the time that it has watched,
at most a quarter of `link_wait` between two looks. The first version stopped looking at a link that was only a little
late, and so missed a stall that nobody asked about again. A unit test caught it.

## Hold areas that have lost their name

Deleted rings are [found through `/proc`](real-links.md#deleted-rings), but only the readout node had the hold areas open. In
`test_held_samples.py`, a window that was held in a stall came back wholly `overwritten` after a deletion and a restart.

| Option | Why |
|---|---|
| One file for rings and holds | Not built. Sources and builders map and touch all of the rings' file, and the holds' name must depend on credentials that a source may lack. |
| The supervisor keeps the file open | Not built. Nodes that are started by hand have none. |
| **The rings' writer keeps open whichever hold file a readout node has locked** | Chosen. It needs no mapping, and uses the same signposts. |

If both processes end at once after a deletion, the kernel frees both files, and the samples exist nowhere. An outside source also lets go if
the deletion comes while its readout node is dead, since that is just what `pluck down` looks like.

## An outage of over half the buffer in a stall

This limit stood until the writer [came to copy too](bugs/043-outage-in-a-stall.md). It takes two faults, and the brief's promise is for a readout node that runs. A link cannot wait, so when
nothing copies, some outage is always too long: a window may be accepted before its samples exist. The options were compared on paper.

| Option | Why not |
|---|---|
| Copy at an age of 1 s, not half the buffer | At most it doubles the outage that is survived, as a longer `buffer_s` does. With no fault at all it copies most of every long window, and every backlog of over 1 s, when the host is busiest. |
| The link leaves claimed slots alone | A slot has room for one frame, so new samples are dropped instead. A dead node's claims never end, so a single fault would leave gaps that it does not leave today. |
| The link copies a claimed frame before it overwrites it | It would close the case. But the thread that must never fall behind its socket would do up to twice the copying, and every outside source would share the hold areas' index with a process that may be frozen at any instruction. |
| A process of its own for the rescuer | It can die or freeze just as well. |

The same holds for a link that lags by half the buffer, whose samples do not exist yet when they fall due, and for a second outage
that leaves no time to copy. Fetches' claims that are pushed out or dropped cost no accepted trigger anything: those rest on the
`Keep`, for which admission has set the room aside.
