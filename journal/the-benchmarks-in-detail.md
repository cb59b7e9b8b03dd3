# The benchmarks in detail

The manual has [the outline](../docs/internals/benchmarks.md). These are the thresholds, reasons and rare cases that it leaves out. They held at 0.2.0.

## Traffic

Arrivals are Poisson. Windows are log-normal with sigma 0.5, and end when the decision is sent unless the table says
otherwise.

| `--mix` | Modules | Median window | Also |
|---|---|---|---|
| `mixed` | 1 to 10, mean 3.5 | 50 µs | 1 in 1,000 reads all modules; 1% are up to 2 s late |
| `hot` | 90% on 1 to 5 of the same five | 500 µs | 10% are bystanders: 1 to 10 of the other modules, 50 µs |
| `bystanders` | | | only the bystanders of `hot` at the same `--rate` and `--seed` |
| `overlap` | 1 to 5 in a row, of five neighbours that move every 3 s | 3 ms | chains, 16 long on average, of nested, staggered and identical windows |
| `incast` | as `mixed` | 50 µs | 100 more full-detector triggers a second, and every 5 s one of 5 ms |
| `bulk` | one, evenly | 100 µs | |
| `single` | one, evenly | 50 µs | for runs of very many records |
| `overload` | as `mixed` | 50 µs | give the sustained rate as `--rate`: half of it for 5 s, a rise of 1 s, five times it for 15 s, then half again (other lengths scale) |
| `clustered` | as `mixed` | 50 µs | 1 in 300 reads all modules, most in clusters of about 8 that come 0.5 ms apart |
| `roaming` | as `hot` | 500 µs | five other modules are hot each second |
| `giants` | as `incast` | 50 µs | its long trigger is a giant of 5.33 ms, which is 1.6 GB on `full`, every 2.5 s |
| `tails` | as `mixed` | 50 µs | 1% have long windows of 3 to 5 ms, and every 2.5 s comes a giant of 3.3 to 13.3 ms |
| `flood` | as `mixed` | 50 µs | after a fifth of the load, for 5 s or half of it: ten times the rate, and the whole detector in giants of 2 ms |
| `parts` | 1 to 10 in a row, within one of three parts | 200, 50 and 25 µs | the parts have 60, 30 and 10% of the modules, and 12, 28 and 60% of the triggers; ten triggers of the type `beam` a second read 500 µs of all modules |
| `gathered` | 1 to 10 of one group | 50 µs | another group every 3 s |
| `spanning` | one in each of 2 to 10 groups, at even distances | 50 µs | it needs a cluster with several groups |
| `drifts` | as `mixed` | 1 µs | giants of 2.6 to 5.4 ms have 98% of the bytes, and a quarter of them are followed by one that overlaps. In all it asks for the bytes of `mixed` at the same `--rate`. |

In `mixed`, 50% of the decisions list modules drawn by Zipf's law, from a ranking that is shuffled every 3 s. 30% give
activity: 1 to 400 hits (median 8) along neighbouring modules around one such draw. 10% are random and 10% sequential.
On a small detector the counts are capped, and lateness is capped at two thirds of the buffer.

| Option | Default | Is |
|---|---|---|
| `--rate` | 20000 | triggers a second |
| `--seconds` | 30 | the length of the load |
| `--peak` | 5, and 10 for `flood` | the peak of `overload` or `flood`, as a multiple of `--rate` |
| `--modest` | none | triggers a second of `mixed` from one more client, all of which count as the kind `modest` |
| `--skew` | 1 | the exponent of Zipf's law; 0 is even |
| `--window-us` | the mix's | the median window |
| `--full-share` | 0.001 | the part of `mixed` that reads all modules; 0 gives the small triggers alone |
| `--spill-duty`, `--spill-period` | 1, 1 s | all triggers come in the first part of each period, at the same mean rate |
| `--clients` | one for each 200 kHz | threads that generate and submit, each with its own connection; up to 256 |
| `--no-verify` | | skips `pluck verify`; both outputs say so |
| `--apart` | | readout nodes or hosts that you are going to stop, with commas between |

With `--apart`, the waits of the triggers that need a link of those nodes are given apart, and only the others decide
whether the rate held. A record that lacks only samples of those links fails no check.

One machine cannot read back a large cluster's samples in good time. Give `--no-verify`, and then run
`pluck verify --run R --part K/N` on N hosts. The command itself then reads only the run's log.

## Figures

`--json` prints one object for each trial.

| Field | Is |
|---|---|
| `saved_hz` | complete records a second, over the load or until the last was saved if that is later |
| `waits` | `p50_ms`, `p99_ms` and `max_ms` for `small`, `full_detector`, `bystander`, `long_window`, `giant`, `modest` and `beam` triggers. A wait runs from the scheduled send, or the window's end if later, until the client has `saved`. Quantiles are up to 1% too high, never too low. |
| `offered`, `saved`, `incomplete`, `refused`, `refusals`, `refused_by_kind`, `unanswered` | counts; `refusals` is by reason |
| `apart` | with `--apart`: the waits of the `untouched` and the `touched`, `untouched_p99_ms_by_second`, the count of `excused_incomplete` records, and the `unexplained_refusals`, which name no module of those nodes |
| `stages` | the stages of a wait during the load, for `all`, for each of the `groups` and for each builder in `nodes`. Quantiles are up to an eighth too high. `hosts` has each one's mean `part_ms`, the slowest first. After a takeover they cover the new leader's time. |
| `network` | by the nodes' own counts: `bytes_between_hosts` that they sent, and `between_hosts_over_union`; for all nodes of each of the `roles` and for the `leader`, messages a second, remote bytes and `connections`. TCP's headers and etcd's own traffic are left out, and so are the `uncounted` nodes, which were silent or restarted. |
| `series` | for each second: `offered` and `p99_ms` of the decisions scheduled in it; `saved` and `refused` as answered in it; `backlog` (due and unanswered) and the nodes' `memory_bytes` at its end |
| `fragments_per_s`, `record_gb_per_s` | what the records hold, with shared samples counted for each record |
| `bytes` | `records`; `union`, with each sample counted once, computed exactly from the log; `fetched`; `samples`, which is both copies of each saved sample before compression; `stored`, which is what the disks took, with both copies and the log; and the ratios `fetched_over_union` and `records_over_union` |
| `samples_gb_per_s`, `stored_gb_per_s` | `samples` and `stored` over the same time as `saved_hz` |
| `roles` | for the processes on this machine, during the load: `cpu_s`, `cores`, `busiest_cores` (one process) and `peak_memory_bytes` (private, read once a second). `bench` is the command itself, and `etcd` the members without the nodes that start them. Rings are in `shared_memory_bytes`. |
| `threads` | by the nodes' own counts, so for all hosts: for the `leader`, the `standby` nodes and each other role, the threads by name. Each has their number, `cores`, `busiest_cores` (one thread), `waiting_cores` (ready to run, but without a core) and `us_per_decision`. The leader's `main` thread sequences, its `lone worker` plans, its `porter` threads serve the clients, and its `worker` threads decode large batches. |
| `overload` | for `overload` and `flood`: `peak_offered_hz` and `peak_saved_hz`; `drain_s` from the end of the peak until its last record was saved; and `recovery_s` from the end of the peak to the end of the last second with a refusal or a p99 over 250 ms. That is null if it never came, or if a decision got no answer. |
| `generator` | `send_lag` is how late the command itself was; `limited` says that its p99 is over 10 ms. `held_back_s` is time in which a client had too many open decisions to send more, or was catching up after that. Both are part of the waits. |
| `verify` | `records`, `faults` and `seconds`, or `skipped` |
| `held`, `shortfalls` | whether the rate held, and why not |
| `failed_checks` | wrong results |

The exit status is 1 if a check failed: a decision without an answer, a run that does not stop, an incomplete record, a log that disagrees with
the answers, a refusal other than `busy` or `too_late`, a fault found by verify, or a node of the command's own cluster
that died. A cluster that is only slow or busy exits with 0.

## The sustained rate

A rate **holds** if no check fails, nothing is refused, each kind's p99 is within 250 ms, and the backlog is flat: its
median in the last third of the load exceeds that in the first by at most 50 ms of traffic, or 10 decisions if that is more.

`--find-sustained` starts at `--rate`, finds the edge with trials of 6 s, and then finds it again to within 5% with
trials of the full length. It takes any mix but `overload`, `flood` and `bystanders`. Each trial has a new seed and, without `-c`, a new cluster, so the disk has to hold only
one. A trial with a failed check does not hold, and makes the exit status 1. The last line has the rate; with `--json`
it is `{"trial":{…},"sustained_hz":N}`, where `trial` is the full-length trial at that rate.

## Overload

```sh
pluck bench --mix overload --rate 450000 --peak 10 --modest 2000
```

Give the sustained rate as `--rate`. The line `Overload` has the share of it that was saved at the peak, and the line `Modest` the
other client's refusals and waits. A peak of 4.5 MHz needs 16 client threads with up to 10 cores between them, so use a quiet machine of 32. If the
last line says that the generator was late, the cluster was offered less, and older decisions.

## Many hosts

`bench/many-hosts.py` stripes 600 modules over many hosts, each with a readout node, a builder and a storage node, beside three control hosts. Its
links have one channel, so it measures the leader and not the bytes. It passes options that it does not know to `pluck bench`.

On one machine the hosts are loopback addresses. Each trial has a new cluster, and the programs take turns with one seed in each round:

```sh
bench/many-hosts.py run old/pluck build/pluck --rounds 3 --rate 150000 --seconds 8    # 40 hosts; 25 GB of /dev/shm
bench/many-hosts.py run build/pluck --hosts 150 --control-cores 0-7 --data-cores 8-31 --clients 256
```

A row has the time that the start took, the alarms that stood once all nodes were ready, the nodes' sockets, the saved rate, the worst kind's p99, and
the time of each of the leader's threads for a decision. The shards count together. The planner and the workers get threads only under load. `--figures FILE` keeps all figures. `--client` names another program to play the load, and `--racks N` puts the hosts in racks.

On several machines, the data machines share 200 hosts, and each is a rack. Run each command where its comment says:

```sh
bench/many-hosts.py init pluck FOLDER --control c1 c2 c3 --data d1 d2 d3 d4    # once; then copy FOLDER to every machine
bench/many-hosts.py up pluck FOLDER d1                                         # on each server, with its own address
bench/many-hosts.py load pluck FOLDER --rate 50000                             # on the client
bench/many-hosts.py down pluck FOLDER d1                                       # on each server
```

## Other programs

`PLUCK` stands for the program to measure, such as `build/pluck`. The Python scripts list their options with `--help`.

| In `bench/` | Measures |
|---|---|
| `mixes.py PLUCK...` | Each mix on each build, with one seed: bytes fetched and stored, waits, and the time to verify and to get records. It passes options such as `--seconds` on to `pluck bench`. |
| `cpu-per-byte.py PLUCK...` | GB of the union for each CPU-second of readout nodes, builders and storage nodes, from the rings of `deep` to two synced copies, with the builds in turn. The cases are `saturated`, `paced` at 220 MB/s a builder, `tcp` for fetches from another host, and the first two `striped` over five hosts. |
| `faults.py PLUCK` | Each second's p99 of `mixed` on `wide` through a hand-over, and while the leader, an etcd member, a builder and a storage node stutter, are paused and are killed in turn. It verifies the run. With `--rack SIGKILL` or `SIGSTOP` it stripes `demo` over three racks of ten hosts and stops the leader's. It gives the other triggers' waits before, at the loss, after it and during repair, and verifies every run without the rack. |
| `faults.py PLUCK --limping [CASE...]` | Slow and partial faults of 12 striped data hosts and three control hosts in network namespaces, so it needs root: halts, slow disks, packet loss, a wrong MTU, cuts, a dead rack, and failures beside a slow host. Each case follows a calm run, and is verified. It gives the medians of five `--rounds`: the p99 of the triggers that need no struck data host, or else that of the worst second from the fault's fourth on. |
| `dump.py PLUCK CASE` | One dump beside `mixed`, with the leader killed midway: when it is accepted and saved, and the other triggers' p99 in each phase. It verifies every sample. `host` is ten links of 200 MB/s for twice the buffer and hold, and `array` 100 s of 600 modules. |
| `interfaces.py PLUCK` | The wall and processor time of each command, Python call and request of the web page, on a run of `--records`. `--hosts N` stripes the links over N loopback addresses. |
| `beside-readers.py PLUCK` | The waits of `mixed` alone, and while `verify`, `get` or `export` reads an earlier run |
| `archive-soak.py PLUCK FOLDER` | One run at 20 kHz that fills the disks twenty times, with faults. Then each archive folder alone must have every record. |
| `receiving.py PLUCK...` | Full-rate UDP links on loopback: the link node's CPU time, and what is lost |
| `archive-cost.py PLUCK` | A load without and with `[archive]`: waits, CPU time, size, and the time to catch up |
| `long-run.py PLUCK FOLDER` | In a live run of 50 million one-module records: each role's memory, three takeovers, and lookups by number and time |
| `incast.py` | Small triggers' p99 with and without the large ones of `incast`, and the share of packets dropped, behind shallow switch queues. It needs root. |
| `disk-share PLUCK FOLDER` | `share`: the bytes that `bulk` on `deep` writes to the disk, over the mean of `fio` just before and after. `samples_share`: the same for both copies of the samples before compression. |
| `disk-trace FOLDER COMMAND…` | The disk's bytes and latency for each second of any command, which tell a slow disk from a slow program |

`incast.py` gives each builder and storage node a network namespace, joined by one that acts as the switch. Each
builder's port has a `tbf` queue of 256 kB, at twice the mean load that a first trial measures.

`disk-share` offers a tenth more than `fio` writes in a 3 s burst. Each of its three parts lasts 20 s, and `FOLDER` needs
room for that at the disk's full speed.

Two more are built on request:

```sh
ninja -C build bench-building && taskset -c 0-7 build/bench-building
ninja -C build bench-sequencing && build/bench-sequencing
```

| Program | Does | Prints |
|---|---|---|
| `bench-building` | Runs the links, readout nodes and builders of `deep`, which fetch fragments of 20 kB, check and pack them, and drop the packs. `--over-tcp` has builders fetch as from another host, and `--waveform FILE` has the links replay a file. | Cores by role, GB/s, and GB for each CPU-second of readout nodes and builders |
| `bench-codec FILE...` | Cuts files of one link's samples into pieces, and compresses them in the cache | The ratio in a pack, and the speed of each codec that the processor can run |
| `bench-sequencing` | Plays `mixed` at 600 kHz into one leader in simulated time, without sockets. `--rate 20000 --window 2` plays overlapping windows of 2 s on five modules instead. `--host-speed 300` makes it striped `full` with modelled hosts of that many MB/s, and `--lose-hosts 1` loses one. `--array` has 600 modules on 200 hosts and four shard threads, and `--clients 256` that many clients. `--excess 9` adds nine decisions beyond the credit for each. | Each kind of thread's processor time and the log's bytes for each trigger, its longest step, refusals and the longest wait |
| `bench-waits` | Runs the leader and the builders of striped `full` on 30 modelled machines, in simulated time. `--sick-for 5 --sick-disk 20` gives one a slow disk for 5 s, and `--apart 10` gives builders and storage nodes machines of their own. It shows how rules behave, and is no measurement of machines. | The waits by kind of trigger and by stage, refusals, and network bytes for each one kept |

`bench-building` needs 16 GB of shared memory. The links write 10 GB/s however much is fetched, so give it cores that
do nothing else.
