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
  on first touch: usually 1.0 to 1.4 GB/s here, and 0.24 GB/s in the first run. So the more the leader claims, the
  sooner the copying starts, by up to half the buffer. That was not enough: on a loaded machine an accepted 5 GB trigger
  lost 1.87 GB as `overwritten`. So a node with fast links now touches its hold areas at the start, which costs half as
  much memory again. `up` had counted that memory all along.
- **Touching takes seconds, and the node called itself ready meanwhile.** A 5 GB trigger straight after `up`, with the
  cluster confined to six cores of a machine at a load of 160, lost samples, and each of the gaps that were
  read said `overwritten`. Now `ready` waits for the touching. The same trial was then complete at a load of up to 360,
  with `up` taking 25 s instead of 6. On all cores, at a load of 220, `up` took 7.8 s instead of 5.7, and all three tries
  were complete, one of them before the change. A node that is restarted still answers at once.
- **The margin is too short for a second fault.** When saving had stalled for a buffer's length, claimed frames were crossing the
  margin all the time, and a readout process that was away for a second lost some. Copying every claim at half the buffer would
  cure that, but then each late trigger on a short buffer costs a plan and a copy. So the head start also grows with the time for
  which the oldest claim has stood, which is about 0.1 s while records are being saved. In the simulator, with the process
  away for half the buffer at each of 16 moments in a stall, two of the moments lost samples before, and none does now.
- **Frames fall due by the host's clock, not the link's progress.** A link that resumes after a stall overwrites slots
  out of turn, with no warning.
- **Old epochs outlive their cluster.** If a cluster's folder is deleted without `pluck down`, the stored `Keep` makes
  all of a new cluster's look outdated. So the file's name depends on the cluster's certificate.

## Telling a stalled link from a paused node

`clock - written > link_wait` needs no state, but is wrong when a whole host was frozen and the readout process wakes
first: it would give up on samples that are about to be written. So the node counts only the time that it has watched,
at most a quarter of `link_wait` between two looks. The first version stopped looking at a link that was only a little
late, and so missed a stall that nobody asked about again. A unit test caught it.
