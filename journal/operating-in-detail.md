# Operating in detail

The manual had 58,000 words, since each fix had added its sentence. An operator meets the following only in rare cases, and the command then says what to do.
So the manual leaves it out. It held at 0.2.0.

## Units and the package

- After an upgrade of the package, and until the restart, the supervisor restarts a dead node as the version that is running. `pluck-node@.service` and a further `pluck up` start the new one, which the others
  may refuse. A newer trigger node leaves a takeover to the older ones, since they cannot read its pages.
- If accepted triggers are unsaved 30 s after `pluck.service` is told to stop, systemd kills the nodes. The rings and held samples stay for the next start.
- `pluck up` refuses to run beside `pluck-node@.service`. Beside `pluck.service`, or an `up` in the foreground, it leaves that one in charge.
- The C++ library's `-dev` packages are only recommended. `cmake --install build --prefix DIR` gives the package's files without the units and the configuration.

## Starting and stopping

- A node that dies again within 2 s is restarted after a wait, from 0.1 s doubling to 5 s. Nodes outlive the supervisor, and a later one takes over from an earlier.
- `down` finds the nodes even if `cluster.dir` has moved. Its last step freezes the readout nodes and reads their claims from shared memory, which takes no leader, credentials or living process.
- A host without claims waits only 6 s for a leader, and an open run then stays open. `up` refuses while claims are left from another version, configuration or credentials, since only those can save them.
- Interrupting a foreground `up` on one host of many acts as `down --keep-run`. That makes the host's modules `busy`, and waits for the triggers that were accepted before.
- If logind deletes the files in `/dev/shm`, a link process and its readout node keep the rings for each other. While there are claims, so do the supervisor and an outside source. The samples go only if all of these end.
- A hidden link beside the configuration leads to `in-force/`. By it a start refuses a changed `cluster.dir` that would leave storage folders behind. A folder that was moved anywhere else is not found, and a new cluster begins.
- A copy of a cluster's folder becomes a client of the original if its `in-force/` is deleted, and its replacement if the original is renamed.
- To give a cluster to another user, take it down, and `chown -R` its folders.

| Limit of the process | At least |
|---|---|
| Address space | 3 GiB with a trigger or etcd node and 1 GiB without, plus the host's rings |
| Data size | The same, without the rings |
| File size | 256 MiB with a storage or etcd node, and one readout node's rings |
| Stack | 1 MiB |
| Open files | 32, one for each node of the cluster, and 150 more with an etcd node. Clients take more. |
| Processes | 20 for each storage or etcd node, and 4 for each other |

## Hosts and connections

- An `address` may be a name. It is looked up again in the background, so a slow name server delays only a name that was never found. If it means loopback on its own machine, the nodes there listen on all addresses.
- If a host's count of readout nodes changes, all readout nodes are numbered anew. Other nodes keep their numbers and ports.
- A moved storage folder is noticed on another host, but a copied one is not. A copy that was made before the node last ran is taken for a restored backup.
- A data host has 100 to 300 sockets, however many others there are. After a start each storage node greets all others once, and until then `status` cannot count single copies.
- Connections that have not proved the secret get 10 s, and at most 8,192 or a quarter of a node's descriptors. Beyond that the oldest from the busiest address are closed.
- Nodes refuse a folder in `/dev/shm` that another user has made, and a `cluster.dir` whose path leads through another user's folder in a place that all may write to.

## Faults

- A planned hand-over leaves some 20 ms without a leader, which is dead time. If either node fails during it, it is a takeover. It fails if the standby is not ready for 5 s.
- After a cut, an etcd member counts as ready again 5 s later. A second cut within that time cost at most 1.6 s in 108 trials. It can cost more where `pidfd_getfd` is forbidden, as in some containers.
- A client that reaches neither the leader nor a standby that does must wait only if the leader goes on accepting others' triggers, or if it reaches no standby that could lead.
- A readout process that is out across several stalls of the builders is waited for twice the buffer's length in all, not counting the stalls.
- A wrong MTU that drops only packets on their way into a readout host is gone round.

## Salvage and retirement

- The log outlives two lost disks if they were lost after `pluck down`, or while a leader ran on. With a crash, or with the leader and its newest page, it takes a salvage.
- Unsaved triggers are still saved after a salvage if the bookmarks of all nodes in service show that no page is missing. An open dump always gets its record, which may lack more than a lost one did.
- Decisions may be sent 10 s ahead, so `salvage` first waits up to that long. Any decision from before it that is not in the log ends in `unknown`.
- `salvage` changes nothing while a folder or a note cannot be read, while folders have changed nodes, or if under two folders could serve. If it gives up only another cluster's folder, the open run goes on.
- The next run after it needs three storage nodes, or all that are in service. While under three take pages, at most 1,000 more runs can start, until the absent node is retired.
- A backup that is restored on new hosts starts with no salvage, and its later run numbers are used again.
- A retired storage node is started until it has passed its data on. If it dies first, `retire` must be repeated. An etcd node can be retired only if it is silent and both others answer.

## Clocks

- A link's distance from its host's clock is measured at its quickest delivery in this boot, allowing for a drift of 100 ppm. A step to within 2 ms of the host is believed even if it is no nearer.
- No restart of a process changes which offset is believed. New rings judge each link as at its boot.
- Links that follow their host back by no more than the ring wait until the used times have passed, and windows get the first samples. After a longer step they wait `link_wait_s` and 0.5 s, and for any times
  that unsaved triggers need. Windows then get the second samples less one, which is a `link_gap`, so that the record cannot pass for an earlier one.
- New rings do not know what earlier ones had. So the log keeps the times of all complete records, as four ranges, and new rings give no samples until a leader has told them those.
- A trigger waits for its window to end by the clocks of its own modules. Whatever they do, it stops waiting for links at the longest lag plus `link_wait_s` after its window should have ended.

## The archive

- The log keeps 16 KiB of notes of folders, which is about a hundred pairs, and forgets the one that was used least lately. Archiving a run again renews its note, and records a folder's new path.
- A folder that was copied whole has the original's mark. Delete `pluck-archive.json` in the copy to use both.
- If a file is damaged in the same pack in both folders before the run is freed, or the other folder has the run from another attempt, move the damaged volumes away and repeat `pluck archive`.
- A reader passes over a hanging folder after 3 s. Without any folder, `runs` still lists about the last 7,000 runs.
- Once a run's log is freed, `explain` no longer names a wrong clock that was logged only in a neighbouring run.
- While a saved dump is being archived, later packs are freed, but the log from its record on stays. From a dump's folder alone, `list` and `export` exit with 1, since the rest of the run is absent.

## Alarms

- While the whole cluster starts and no run is open, nodes get 30 s before they are missed, or 70 s if there are 800.
- `nothing_recorded` comes after 5 s for a source that was steady at 4 Hz or more, and after up to 60 s for a slower or pausing one. The usual rate is the median of up to five minutes of the run, from 10 Hz and 30 s on.
- `slow_host` needs 10 s at three times the typical time, and 30 ms more than it. A host that serves a hot module alone also seems slow.
- The history is kept by the monitor and each trigger node, and merged every second. An alarm of under a second may be missed.

## Simulated tracks

A track is a straight line in wire against time, across two to four modules and 40 to 200 samples. Each wire gets one parabolic pulse, 200 to 390 counts high and 6 to 16 samples wide.
Tracks follow from the seed, the geometry and the time alone, so `verify` checks their samples, and two sources of decisions give one record.

## The allowances for memory

The page on sizing adds up each role's bounded queues, and rounds up. One trial checked the largest. On `demo` with `buffer_s = 10`, `pluck pulse` sent 200 kHz on four random modules, and both builders were
frozen until 900,000 triggers were unsaved and more were refused. The leader's peak was 0.85 GB, and a standby's 0.26. The readout nodes ended with 67 MB beside their rings. The queues of builders and storage
nodes were not filled, and 200 hosts were not tried.
