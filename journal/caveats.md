# The manual's caveats

The whole manual was read as an outsider would read it, for every caveat that amounts to a loss, a hang or a wrong result under default
settings. A caveat may stand only if the samples or the evidence no longer exist anywhere, or if it takes several unlikely things at once.

## Fixed

| Page | The caveat | Now | See |
|---|---|---|---|
| links | A wrong clock, or a wrong timestamp beside a loss or a silence, gave wrong samples | A gap and an alarm | [Real links](real-links.md#wrong-timestamps) |
| links | An ordinary user's short kernel queue lost packets | `check`, `up` and the node refuse, with the remedy | [Real links](real-links.md#short-queues) |
| commands | A file must not change while it is played | No changed line is sent, and each line gets its event | [Below](#a-file-that-changes) |
| export | `release` cannot see beneath an overlay | It compares the filesystems' sizes | [Below](#overlays) |
| deployment | Hold areas that logind deletes die with their readout node | The link process keeps them | [Holds](holds.md) |
| clocks | Links that follow their host back are silent for as long as the step | They go on after a bounded wait | [Wrong clocks](wrong-clocks.md) |
| clocks | A writer that restarts while its host is set back loses its links | It goes on with them | [Wrong clocks](wrong-clocks.md) |
| operating | Old folders can make the log go on from an earlier end, unseen | Bookmarks outside the folders show it | [The end of the log](the-end-of-the-log.md) |
| storage | Disks that something else fills make accepted triggers and `run stop` wait | Their room is allocated | [Disks and room](disks-and-room.md) |
| storage | Data disks must be mounted before the first `up` | `/etc/fstab` is consulted | [Disks and room](disks-and-room.md) |
| storage | Scrub and repair have a fixed pace | They follow the store's size and the spare time | [Repair](storage-repair.md) |
| livetime | Stalls and gaps at a run's very end are added late, or never | A run stops once its links have reported | [Live time](livetime.md) |
| configuration | A client with another file reads it as it is | Nodes refuse one whose samples would differ | |
| configuration | A trigger host that was away undoes an applied selection | It takes the one in force | |
| performance | A leader that cannot refuse as fast as decisions come saves next to nothing | A flooding client gets a credit | [Overload](overload-and-fair-shares.md) |

## Standing, since nothing could do better

| Page | The caveat | Why |
|---|---|---|
| promises | A power cut, or a readout host's death, takes unsaved samples | They were only in its memory. Records list them. |
| promises | A readout process that is out for over half the buffer in a stall | Links never wait; see [holds](holds.md) |
| promises | Two disks lost before repair | Both copies are gone, and an alarm says what they held |
| promises | A client that reaches no trigger node waits | There is no path |
| operating | A loss that no surviving folder or bookmark has heard of | No evidence is left |
| operating | After a salvage, exclusions and decisions of the lost pages are forgotten | Those pages exist nowhere, and `salvage` says so |
| storage | A version 1 run that lost its start is read with the configured settings | Its own are gone |
| storage | In a version 1 log, a hole across a takeover can let in a deposed leader's pages | Nothing is left that tells them apart; see [holes](holes-in-the-log.md) |
| storage | A hole may claim more than it held | The answer is then `unknown`, which is never wrong |
| storage | `storage_dirs` that all lie on one disk go on under an alarm | There is no second disk |
| livetime | Up to 1 s before a leader's death counts as dead, and a short stall's only report may die with it | The leader's last moments are in no log; see [live time](livetime.md) |
| clocks | A link far behind, or over 100 ms ahead, is listed as missing | Its samples' true times are unknown, and every wait must end |
| links | A wrong timestamp that looks just like a loss or a delay | See [real links](real-links.md#wrong-timestamps) |
| links | Packets that are lost, or come while the link process restarts | UDP does not send them again |
| links | Lost IP fragments silence a host for 30 s | That is the kernel, and only the boards choose their packets' size. `check` and an alarm name it. |
| links | A second board gets a link whose first has fallen silent | That is also how a restarted board looks. There is a gap between them, and an alarm. |
| export | `release` cannot see disks behind a server, a hypervisor or a RAID controller | This machine is told nothing of them |

## Standing by choice

| Page | The caveat | Why |
|---|---|---|
| links | A loss costs the rest of its frame, at most 63 samples | They are listed. Keeping them would change every ring and reader. |
| links | A packet that is overtaken by more than `reorder_s` is dropped | The wait must end, and the gap may be in a record already |
| links | Two version 1 boards with one address, port and link are mixed, under an alarm | It takes four coincidences, and version 2 names the board |
| links | An outside ring writer's timestamps are believed | Only that program sees its packets |
| export | A disk image on the other copy's disk counts as a disk of its own | Somebody has to make and mount it for that purpose |
| export | An export that was made during a loss stays short when the disk returns | It names its losses and exits with 1, and `release` then asks for a new one |
| storage | `list` does not notice lost packs | It reads the log alone. `data_lost`, `get`, `verify` and `export` name them. |
| commands, clients | `submit` and `run stop` wait without a limit | They wait for accepted triggers, which are safe meanwhile. `--timeout` ends a `submit`. |
| clients | In C++ the busy state stops coming without a leader | A source that saw `leaderless` would pass over decisions that a retry saves |
| clients | A forked process cannot use its parent's submitter | It gets an error that says so |
| operating | An exclusion applies to what is fetched after it, whatever the window's time | That is how it frees waiting triggers, and records list it |
| operating | At most 1,000 runs start while under three storage nodes take pages | It is a refusal with a remedy |
| operating | In a restore, one folder that is left newer wins over the restored ones | That looks like two rolled-back disks, and going on from the newer loses nothing |
| configuration | A start after `down` on every host takes the file as it is | That is how a file is changed |
| configuration | etcd's room in `/dev/shm` cannot be reserved | There is an alarm, and a member holds no state |

## Open

| Page | The caveat | Effect |
|---|---|---|
| README, storage | The run log is never deleted | It fills the disks in the end, and triggers are then `busy` |

## A file that changes

`submit` mapped its file and parsed each line again when it was due. A script that wrote the next file under the same name so had its new
decisions sent at the old ones' times, or ended the command without final events. Copying the file first would cost its size in memory
or in writes to the storage nodes' disk. Each chunk of 256 kB now keeps its checksum from the first pass, and is read and compared when its first line is due.
The build before exits with 1 in both cases of `test_changing_file.py`.

## Overlays

In a container, one folder of its own and one on a volume passed for two disks, and the build before released the run in `test_release_overlay.py`.
The overlay's layer has a path that the container cannot see, but `statfs` passes the size of the filesystem beneath it through. A second disk of exactly
that size is refused too, which `--same-filesystem` overrides.
