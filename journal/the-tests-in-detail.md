# The tests in detail

The manual has [the outline](../docs/internals/testing.md). These are the thresholds, reasons and rare cases that it leaves out. They held at 0.2.0.

## The simulator's faults

| Where | What |
|---|---|
| Processes | Killed, frozen or without power: one node, a whole role for longer than the buffer, or everything; at random, or just after a chosen kind of message |
| The lead | Hand-overs, with the leader or a standby failing meanwhile; trigger nodes that are starved, stutter or lose incoming packets |
| Network | Delay, lost packets, resets, half-open connections, one-way cuts, partitions; readout replies doubled, withheld, swapped or damaged |
| etcd | Outages, timeouts that apply late or never, stale reads, replacement by a new empty cluster |
| Disks | Torn and unsynced writes; full or with little room, read-only, failing, slow, hung (also in reads alone) or not mounted; wiped, rolled back, damaged or retired, one disk at a time until it is repaired |
| Identity | A folder, orders or a release from a second simulated cluster, which started empty or from a copy of the first |
| Histories | In scenarios: backups that are restored in whole or in part and more than once, trial restores that are carried back, emptied folders, and a host that stays off, in a random order, with an operator who chooses at random |
| Archive | Archivers knocked out; a folder that fails or hangs; another history's volume reported as this one's. In scenarios: restores that share the folders, and lost packs and pages that come back. |
| Lost data | Every copy of some pages and packs, under traffic and takeovers, in a last round of one seed in five |
| Two lost disks | Wiped together under traffic, with or without the third node, the leader and etcd, and salvaged if need be, in a last round of about one seed in ten. In a quarter of those the power fails instead, and every copy of the last pages rots. |
| Configuration | Selections that are applied in a run; in scenarios, trigger nodes that start from other files, and a host that goes down |
| Real links | In one scenario: packets swapped, doubled, damaged and wrongly stamped, and a second sender |
| Time | Clocks seconds apart, slow, or jumping by up to hours; links that drop frames, stall, jump, or lag for good |

Most detectors have at most 18 links. About one seed in sixty has 150 slow modules, in blocks or striped.

About one seed in seven has a single lasting fault instead, and requires that nothing is refused, has a gap or waits
more than 2 s, unless it needs links that are out. One in twelve loses a host that has rings, a builder and a storage node, and has
takeovers, rolls and long stalls meanwhile.

One seed in twenty also runs a cluster whose disks have 16 MiB, and asks for more than fits. Runs are rolled, exclusions change, links stall, storage nodes restart,
freeze or are emptied, and the leader dies, though only once in the life of a trigger. Every accepted trigger must be saved, and the run must stop, with no room freed.

Another one in twenty also runs a cluster with a buffer of 10 s, in which all trigger nodes, etcd, all storage nodes or all builders stall for some seconds. Nothing may be refused or have a gap.

A third one in twenty also runs a cluster of two to four racks. Storage nodes are slow or fail one at a time, and then a rack loses its power or its uplink. Every trigger must be saved, and every record must read, before it is back.

One seed in five also runs a cluster that archives its runs, with volumes of 0.05 to 3 s, under the same faults or on the small disks. In the end every volume must be archived, and the disks free of packs unless something was lost.

Another one in five also runs a cluster that takes dumps under those faults, half of them with an archive. Dumps overlap, are retried, and last up to twice the buffer and the hold.
Beyond the usual causes, a gap in one is excused only if its writer was out or could reach no sound disk as the sample left the ring, or a disk with the only copy of one of that writer's blobs was lost before `saved`.

## Its checkers

A finding begins with its checker's name.

| Name | Requires |
|---|---|
| `one record` | Triggers are numbered without holes; each has one decision and is saved once |
| `exact` | Spans and gaps cover each window exactly once, and every sample has the right value |
| `complete` | Each gap has the cause that it names. Only trouble with its own link or readout node excuses a sample that was in the buffer when a client heard `accepted`, and never as `overwritten` for an outage of the readout process. One wrong setting of a clock excuses what clocks lists. A lead excuses `overwritten` unless its node surely knew of it and had the room. Beside a second wrong setting or another fault of its host, a wrong setting excuses any gap in the times that the rings had or the clock used, which is more than that page allows, but none after them. |
| `two copies` | A storage node acknowledges only what is synced on its disk; a commit names only blobs that two hosts acknowledged; lost copies come back |
| `two racks` | A commit names only blobs that two racks acknowledged, unless one is all that is left; repair gets every blob back into two |
| `log only grows`, `never changes` | No commit is undone but by a salvage, no run or epoch number is used twice, and every record reads back as it was committed. A folder from elsewhere stays as it was. |
| `archive` | No order covers, and no node deletes, a pack that a record names and that is not in both folders, unless its run was released. A volume is freed only after a page on three nodes has called it archived. |
| `holes` | After a loss, each record is either read or named, and is named or `unknown` only if its own blobs are gone |
| `freed log` | A freed page is in both folders, is older than the buffer, and has no trigger of an unarchived volume. The pages that are left have the settings and the configuration, and no node deletes its copy of one. |
| `reproducible` | Each selection follows from the log |
| `answers`, `reads` | Clients hear only what is committed, and readers miss nothing that was |
| `retries`, `refusals` | An accepted decision is never refused, a refused one is not accepted, and each refusal has [the cause that it names, at its own time](excuses-that-end-with-their-faults.md) |
| `never dropped`, `recovers` | `stop` returns only when all is saved, but for what a new leader gave up because of a lost page, and dumps that have a first copy. Once the faults end, every decision gets its answer and every trigger its record. |
| `bounded`, `carries on` | Claims fit the hold areas, no connection queues without limit and nothing spins; the limit of 2 s above |
| `in time` | While one readout host's clock is wrong, the triggers on it are answered within the bound |

## The real shape

The scenario `RealShape` runs the `full` profile's 1,500 links, striped over 150 hosts, with three control hosts. Each host
has 300 MB/s each way, and a round trip takes 2 to 6 ms. The links have few and slow channels, so it takes about 20 s and 1 GB.
It requires that:

- a burst at 20 kHz puts less than half a byte on the network for each byte kept, and so does reading it back;
- the leader sends and receives fewer than 2.5 messages for each of those triggers;
- with one host dead nothing is refused, records lack only its links, and triggers that need none wait at most 2 s.

`build/test_sim --gtest_filter='*RealShape*' --gtest_output=xml:counts.xml` writes the counts.

## Cluster tests

```sh
make package all                                        # builds all that they use
/usr/bin/python3 -m pytest tests/cluster -n 8           # all; each worker can use up to two cores
/usr/bin/python3 -m pytest tests/cluster -m smoke       # a few, as the sanitizer builds run them
PLUCK_FAULT_SEEDS=4-40 /usr/bin/python3 -m pytest tests/cluster/test_random_faults.py -n 8
PLUCK_FULL_SIZE=1 /usr/bin/python3 -m pytest tests/cluster/test_busy_leader.py   # on all 1,500 links
```

`make test` runs those marked `heavy` apart from the rest, fewer at a time. A test marked `open_bug` shows one of the README's known
issues, and is expected to fail within its `known_bug()` block and nowhere else.
Two tests of the upgrade are skipped without a build of 2fe2898 in `PLUCK_EARLIER_BINARY`.

`PLUCK_BINARY` names another binary than `build/pluck`. Each test starts its own small cluster on free ports
from 20000 to 29999, and removes its processes and shared memory afterwards. A failed test keeps its folder and
prints the path; `commands.log` there has every command and fault with its time. A sanitizer report or a failed
internal check in any log fails the test.

Partitions and slow ports (network namespaces, nftables and tc) and full disks (tmpfs) need root, and shifted clocks need
libfaketime. Without them those tests are skipped, with the reason.
As root, the threads that play UDP links get real-time priority. Without it a busy machine holds them up, which can make a packet late.

`harness/boards.py` plays link hardware. A fault of one link is best written as a story (`harness/stories.py`). Many share a cluster, on a link each, over UDP or
through a ring writer. A story's record must have exactly the true samples that arrived in time, with their values.

### The history check

The harness records every line given to `pluck submit`, every event, and every `list` and `get`. Under load,
three clients send all four selectors, late and early, and retry each other's keys, while a reader follows them.
A test ends with `cluster.check()`, which reads back every run and checks all of this against the promises
listed in `tests/cluster/checker/violation.py`, down to each sample. By default nothing may be refused and nothing
may be missing: a test must name the refusals and the gaps that its fault allows. Unless it destroys rings, it cannot allow
`overwritten` for a sample that was in the buffer when a client first heard `accepted`.

```python
def test_a_builder_dies(cluster):
    with cluster.load() as load:
        cluster.kill("builder-0")
        load.run_for(3)
    cluster.check()
    load.assert_longest_wait()
```

The checker shares no code with the product. `test_checker.py` shows each promise failing on a damaged history.

### Time limits on slow machines

When one node fails, no trigger may wait more than 2 s. This limit, like the others that Pluck promises, is
extended by one rule only. Beside each cluster runs a probe that sleeps 20 ms and syncs 4 kB, again and again.
The longest time that it lost in one round is added to the limit. A single loss of 2 s or more is an overload, so the
history check allows `busy` and a true `too_late` during it, and for 2 s more, and warns when it does. The answer may come later
than that by the stall's length. For `busy` the stall must also reach `max_wait_s`, or a `hold_s` that the test has set.

### What they cannot reach

Killing processes does not drop unsynced writes, and no outside tool can double or swap a reply inside an
authenticated connection. The simulator and the unit tests cover both, and the soak's power cuts the first.

## The soak

It is not part of CI. The nodes get network namespaces of their own, and one client sends 20 kHz of mixed triggers, a third of the
time in spills of 400 kHz. Three more send late decisions, retries of any age and conflicts. Every 150 s the run rolls
over twice, and the short run in between is exported and released. No command may need a second try.

| Every few seconds, one of | Is |
|---|---|
| One to five nodes fail | Killed, wiped, rolled back (storage), paused, cut off (also one way, or from only some hosts), losing 1 to 20% of their packets, or slowed to 2 to 50 Mbit/s |
| A long stall | A whole role is out for longer than the buffer, or no builder hears one readout node. Meanwhile that node or the leader may be killed or paused. |
| A long outage | A readout or link process is out for most of the buffer, or for longer. Or a readout process is out for longer than the buffer while all builders are. |
| A takeover during a command | The leader fails while the run is stopped and started, or paused and resumed |
| With `--power`: a power cut | Of one, two or all storage hosts, of those with all trigger and etcd hosts, of a readout host, or of every host. Rings go with their host. At times a disk comes back empty or old, or the power fails again during recovery. |
| With `--power`: full disks | Something else fills one, two or all of them |

At the end every run must verify, and every record must match what was sent and heard. A released run's samples are checked
in its export, and its packs must be gone. The audit lists every violation: each kind with an example, and its count in each episode.

### Gaps and refusals

Each needs the cause that it names. A node that is restarted has 1 s to be back.

| Reason | Is allowed only |
|---|---|
| `link_gap`, `not_arrived` | For samples from a link's outage, or from before a power cut if the record was then unsaved. Never for those after the link's first new write. |
| `overwritten` | After a power cut, as `link_gap`. Otherwise if the sample had left the buffer when the trigger was accepted. |
| `readout_unreachable` | Once the node has been away for the length of the buffer, less 0.5 s, and until it is back. The record must be saved within 5 s of its return, or of the end of a fault that begins by then. The probe's losses are added. |
| `no_run`, `paused` | Between the operator's two commands |
| `busy` | While a trigger is waiting that takes over 250 ms in all, and for 1 s more. Or while a disk is full and another is full or failed, and for 2 s more. |

A trigger that is sent while its readout node is silent must not be `accepted` in that time, unless it is saved within 250 ms of that.
A read may fail only because its run was released, after waiting 30 s through faults, or with "no node answers" after 1 s if every host was off.

### Waits

The bulk load's waits are judged from the start of a fault until the next, if one node is killed, wiped, rolled back, paused or cut
off, or one storage host loses its power or its disk fills. None may exceed 2 s, and nothing may be `busy` unless one reaches `max_wait_s`.

| Fault | Limit of the p99 |
|---|---|
| None yet; a standby; the monitor | 250 ms |
| A builder, unless it is cut off from only some hosts | 850 ms |
| An etcd member, likewise | 1,250 ms |

The probe's longest loss at about that time is added to each limit. Waits for which Pluck promises no limit
are only printed: with lost packets, a slow port, a failed readout node or link, a leader that the client cannot reach even through a
standby, or the backlog of an earlier fault.

### Power cuts

Each storage node has an ext4 image on a loop device, in the soak's own mount namespace. A cut freezes the node and shuts
the filesystem down without writing its cache or its journal. That loses what was not synced. It does not tear a sector
or drop what a drive has in its own cache.

### Flatness

It is judged without `--power`. One node of each role is never killed, so that a leak can show, and the first and the last
minute have no faults. A trigger node's time as leader is judged apart from its time as a standby. *Exceeds* means by over
half, plus 20 MB, 10 descriptors or 10 ms.

| Judged | Fails if |
|---|---|
| Waits between faults; memory and file descriptors of the nodes that are never killed | The median of the last third exceeds that of the first |
| Memory and file descriptors of the same nodes | The lower quartile rises by over 1 MB or 1 descriptor in three of the five steps from one sixth of the time to the next, and is higher in all of the second half than in the first. In 30 minutes that is 0.2 MB a minute. It needs 15 minutes. |
| Memory and file descriptors of every node | The median of the last 30 s, which follow a long stall, exceeds that of its role before the first fault |

## Fuzz targets

| Target | Input |
|---|---|
| `frames`, `handshake` | The bytes of a connection |
| `packets` | A real link's UDP packets, in any order, of any length and sender, and with any timestamps |
| `cluster`, `etcd` | Edits to the messages between simulated nodes and clients: numbers changed, messages dropped, doubled or misplaced |
| `page`, `pack` | A log page or a pack's index, under good checksums, read as `get`, `replay` and `verify` do |
| `samples` | Any bytes as a compressed piece, and as samples that must come back unchanged |
| `rice` | The same for the Rice codec of each kind of processor, which must do just what a plain model does |
| `segment` | A file that a storage node finds on its disk |
| `history` | The file of `pluck history`, and entries from another node |
| `note` | A host's note |
| `rings` | Damage to the bookkeeping of ring and hold files |
| `decision`, `config` | A line for `pluck submit`; a configuration file |

HTTP (the monitor's requests and etcd's replies) and exported HDF5 files are not fuzzed.
