# Reading the code against the promises

A model that had written none of it read the trigger, builder, blob, storage and readout code and the reading path, and
the calls to Linux, Asio and etcd round them.

## Faults

| Fault | Shown by | Fix |
|---|---|---|
| After the detector shrank, a sequential decision between runs used the old cursor and wrote past its list | A cluster test: the client's retries ended all three trigger nodes in 1.3 s | The cursor wraps |
| Links that no longer existed stayed excluded, and `include` refused them | Reading; the same test covers it | A new run drops them |
| A record with 8.8 million gaps made a page too large to store, which ended the leader | A scenario with forged job reports | The gaps are [spread over pages](gaps.md) |
| A run left open on full disks wrote 120 pages a minute into the room that stop and release need | A scenario | No idle pages then, and dead time in growing pieces |
| A frozen leader counted its own pause as a readout node's silence, and gave up samples that were held | 1 of 16,000 seeds, then a scenario | Silences start again after a pause |
| A leader that had been cut off said `accepted` before a slow connection had carried the claim | 1 of 24,000 further seeds, then a scenario | It waits for every node for 3 s after being alone |
| Answers that were 0.7 s late made the detector's clock look behind, so a good decision was `invalid` | 1 of those 24,000, then a scenario | A reading counts for any moment since the question |
| A record's packs, and the dead time of a long stall, could outgrow a page too | Reading only; no test | Both are bounded |

Spreading a record over several pages would keep every sample, but readers and standbys would then have to know of half a
record. Joining gaps loses samples only past half a million gaps in one record.

## Tests that had been changed after failing

| Change | Verdict |
|---|---|
| Small simulated messages waited 50 ms at most; gaps were excused for 2 s after an outage, not 1.5 s | Both undone. 10,000 seeds pass. |
| Keep-alive after 1 s and giving up after 2.5 s | Kept: they are what a dialling socket has. 4,000 seeds pass with 5 s and 10 s too. |
| `too_large` allows for reserved shares | Kept: it is the documented rule, and unchanged without shares |
| A module's lost time may be `large_backlog` | Kept, and the test now also requires the other modules to lose none |
| Status of a degraded cluster | It checked only the names of the fields, and now checks the counts too |
| The mutation of T6 | It broke another rule than its name said. The rule itself now has a mutation and a scenario. |

## Left as it is

- Pages are never deleted, so each takes disk space and a few bytes of the storage nodes' memory for good.

## The second reading

Another model read all of `src` but `export`, `python`, the web page and most of `client`'s headers. It tried 57
configuration files and 59 decision files, the latter both named and streamed, with memory capped at 1 GiB. They included
the limits on the size of both kinds of file, on the detector and on a decision, just under and just over. All of those held.

| Fault | Shown by | Fix |
|---|---|---|
| `down` left nodes running after `cluster.dir` had moved | Known; now three cluster tests | Each process also says who it is in a nameless file, read through `/proc` |
| `single_copy_blobs` was null once a destroyed node's blobs had been copied again | Known; now two unit tests | A zero counts if every other node had all that the silent one expected of it |
| A second cut of an etcd member stalled commits | [Measured](etcd-members.md#ready-after-a-cut) | etcd's sockets give up after 0.7 s |
| Alarms called a node of another version dead | Reading | An alarm of its own |
| The credentials' folder was not synced | Reading; no test | It is |
| The address `10.0.0.010`, as `{001..150}` makes it, meant 10.0.0.8 to the resolver | A file was accepted | Refused |
| `dir = "$HOME/x"` and `"~"` were folders of those names | Files | Refused |
| `--part 010/100` was part 8 | Reading | Decimal |
| Curly quotes, UTF-16 without a mark, gzip and a configuration in a pipe were refused without their cause | Files | The messages name it |
| A decision file that shrank while it was played ended `submit` with SIGBUS | A file | A message, and status 1 |
| Comments named rules, such as T6, that no page defined | Reading | `docs/internals/rules.md` lists them |

On a real cluster the count stayed at 6 for 30 s after a storage node was destroyed, and then fell to 0. In one other try,
the node was killed the moment that it had restarted, and the count ended as null, presumably since it had compared nothing yet.

For `down`, a second lock in shared memory was considered. Its folder is named after `cluster.dir` too, and it can go stale.
Reading a decision file with `pread` would have kept all of a shuffled file in memory.

The systemd units pass `systemd-analyze verify`. Their commands were run by hand as the user that the package makes, with
the installed configuration, no new privileges and a read-only `/usr` and `/etc`: runs were saved, and stopping left no
process and no shared memory.

Left: nothing checks that a changed message raises the protocol's version.

## The third reading

A third model read what had changed since `834534a`: the storage index, local rings, gap parts, compression, the planner's
thread, key traces, write pacing, the second connection to storage, and `down`. It found nothing there that loses data or
gives a wrong answer. It did not read the changes to `bench`, and only some of those to `cli`, `monitor` and `check`.

A build with the thread sanitizer ran a cluster of 32 channels, whose builders took every sample from local rings. It got
60,000 decisions in bursts of 2,000, and its leader was killed. All were saved complete. Played again, each got its first
trigger, and the run verified after two restarts. There was no report.

### With the documents open

| Document | Read against | Mismatch |
|---|---|---|
| pidfd_getfd(2); systemd's groups of system calls | `etcd/impatience.cpp`, the units | 1 |
| etcd 3.4: API guarantees, tuning, runtime reconfiguration, platforms; `etcd --help` of 3.4.23 | `etcd/etcd_register.cpp`, `gateway_membership.cpp`, `etcd_process.cpp` | 2 |
| OpenSSL: what EVP_DigestInit, HMAC, EVP_EncodeBlock, X509_sign and BIO_s_mem return | `export/files.cpp`, `net/certificate.cpp`, `handshake.cpp`, `monitor/access.cpp`, `client/text.cpp` | 3 |
| madvise(2), mmap(2) on SIGBUS | `ring/ring_files.cpp`, `play/file_source.cpp` | 4 |
| tcp(7) on the user timeout and the window's clamp; socket(7) on reusing addresses | `net/tcp.cpp`, `storage/intake.cpp`, `etcd/impatience.cpp` | 5 |
| fsync(2), open(2) on O_DIRECT, write(2), fallocate(2), posix_fallocate(3), rename(2) | `storage/folder.cpp`, `net/credentials.cpp` | None |
| prctl(2) on the parent's death; sched_setaffinity(2) on large masks | `etcd/etcd_process.cpp`, `core/cores.cpp` | None |
| Asio: threads, concurrency hints, and the headers of `io_context` and `thread_pool` | `net/socket_world.cpp`, `storage/folder_disk.cpp` | None |
| simdjson: the basics, on lifetimes and using a value once (a later version's); the installed header on raw tokens | `play/decision_line.cpp`, `json_fields.*` | None |
| toml++: the installed headers on `parse`, `value` and `value_exact` | `config/section.cpp` | None |
| Abseil: the installed headers on what invalidates references | The storage index, `key_index`, `planner`, `page_draft` | None |

1. The call is not in `@system-service`, the usual filter for a hardened unit, and such a filter kills the caller. Under one
   that did, all three etcd nodes died of SIGSYS again and again, although `up` had succeeded. A throwaway process now tries
   the call first, and the log says if it is forbidden. A cluster saved records under that filter afterwards, and under one that
   only refuses before. The shipped units have no filter.
2. An election timeout must be ten round trips, so etcd's hosts may be 30 ms apart at most. No page said so, and now one does.
3. Two digest calls can fail and were not checked. Every file would then have had the same SHA-256. They are checked, with no test.
4. Populating for reading "might or might not" allocate a file's holes, and the rings rely on it. On tmpfs it did: a 16 MiB
   file had all its blocks afterwards. Left.
5. The user timeout also ends a connection whose window stays closed. So a client that a full inbox has not read for 2.5 s
   dials again and retries. That is safe, and adds load. Read, not tried, and left.

Of 31 other spellings of a decision file and 28 of a configuration, none was misread, and each refusal named a cause.

## The commands, the benchmark and the monitor

Another model read all of `bench`, `cli` and `monitor`, with the page's scripts, and tried what it doubted about CLI11,
Beast and HTTP on the running program. `promtool` accepts the metrics.

| Fault | Shown by | Fix |
|---|---|---|
| One `down` ended another, which had a node's badge open to read it and so looked like that node. That can be another cluster's `down`. | 253 hosts going down together; now a unit test | The badge's name has the pid. So nodes of 0.1.0 are found by their locks only. |
| `systemctl start` succeeded at once, even with a wrong configuration, and the next command came before the credentials | Under systemd; now a cluster test | `Type=notify` |
| `available_cores()` missed a unit's `CPUQuota`, and cgroups of version 1 | Unit tests. Under a real quota of version 1, on the parent group, it now gives 2 of 32. | It walks the same groups as the memory check |
| A full `/dev/shm` [ended etcd members without a word](etcd-members.md#a-full-devshm) | A small tmpfs; the alarm has a unit test | An alarm, a message and a check in `up` |
| `bench` said that a cluster which had fallen silent recovered from overload in 0 s | A unit test | No recovery if a decision had no answer |
| `--find-sustained` with `bystanders` would name ten times the rate that was sent, and the text hid `--full-share 0` | Reading; tests | Refused; printed |
| `bench --seed 010` was seed 8, and its other integers likewise | A cluster test | One decimal reader for all integer options but `--file-size` |
| `--type= --json` filtered by the type `--json` | A cluster test | The empty value is passed on |
| With standard input closed, `submit -` waited on one of its own descriptors | A cluster test | Closed streams are occupied at the start |
| `HEAD` was never served, HTTP/1.0 was answered as 1.1, and a request's first line did not count towards its 16 KiB | A cluster test | As HTTP and the manual say |

Left: `--file-size 1.5GB` is refused in CLI11's own words. After an upgrade the supervisor restarts a dead node from the new program.

### Limits

With memory capped, 105 configurations lay just inside and outside each range that the earlier readings had not tried. Most of
those inside also ran a cluster that saved and verified records. The manual gave `min_charge` one value too many; all else held.

| Limit | Found |
|---|---|
| A send time of 24 h, a window's end 10 s ahead, `hold_s`, 256 GiB | Refused just over, and not for that reason just under |
| Lines that are not due; unread events | Reading stopped after 862,000 and 613,000 lines, at 230 and 141 MB |
| Open decisions, small and with 200 hits | Reading stopped after 1,076,000 and 52,000 lines, at 205 and 340 MB |
| The monitor's 256 connections, 20 s, 8 searches and 1 command | Exact |

### In a clean Debian 12

`make demo` and `make test` of 0.1.0 passed. The package was installed under systemd 252, booted in a container. Both kinds of unit saved
records, came back from `kill -9`, and left nothing after `stop` (or `down`) and a purge. The examples of the README and of every page but
Performance and Testing were run there or in the checkout. The benchmarks ran shorter or slower than written. The 253 hosts of Deployment each had a network
namespace, with one channel and a longer sample period so that the rings fitted.
