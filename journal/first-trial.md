# Trials by a newcomer

A model that had written none of Pluck used it from the README and the manual, on a shared 32-core virtual machine.
After 0.1.0, another did the same in [a second trial](#the-second-trial).

## A clean Debian 12

The root came from `debootstrap --variant=minbase`, with only `make` added, and ran as a chroot on 10 cores.

| Step | Result |
|---|---|
| `make demo` from a clone | Works, in 4 min 17 s with the packages and the build |
| The README's own cluster | Every line works |
| `make package`, then `apt install` in a second clean root | Works, with and without the recommended packages. So do a reinstall under a running cluster, and a purge, which keeps the records. |
| From the package | The main job as the user `pluck`, the Python example, and both C++ examples |
| `make test` | Installs all that it needs, and skips nothing. At bb18126, under a load of about 60, it took 8.5 min with a rebuild: 65 of 65 CTest tests and 352 of 353 cluster tests passed. The failure is below. |

No systemd ran there, so the units and the maintainer scripts' `systemctl` lines have not been run.

## What it found

| Fault | Done |
|---|---|
| The echo test of `SocketWorld` always failed: it sent kind 3, which had become a message that the world answers itself | It sends the same 900 messages under other kinds |
| In a script's background job, SIGINT is ignored, and a test of Ctrl-C waited for ever | The tests set the handler themselves |
| `test_the_scrub_finds_damage_that_no_reader_has_touched` failed once: 4 s after the damage, `verify` found a pack with one good copy | The scrub now goes round again soon after finding damage, and [eight more tries](bugs/122-scrub-left-one-copy.md) did not show it |
| The package had no notices for HDF5 and the other compiled-in libraries | It has `copyright`. Pluck itself still states no licence. |
| On 2 to 7 cores, `make test` had one worker for 352 cluster tests | One for each core, up to 8 |
| Interrupting `live-demo` could leave its `submit` looking for a leader for ever | Fixed |
| Another user's credentials gave the advice to run `pluck up` | It says whom to run as |
| A window that ends 10.1 s ahead was accepted, as was one of `hold_s` + 1 ns. A CR counts towards a line's 8 MiB. The 256 GiB of a record were not documented. | The manual states these limits as they are |
| If `cluster.dir` is moved or deleted under a running cluster, `down` finds no locks, succeeds, and leaves the nodes running | Left. The next `up` names a port that is taken. |

## What held

- **Geometries.** Thirteen ran with only the basic keys: 1 to 4,096 modules, 1 to 4,096 channels, sample periods from
  7 ns to 10 ms, buffers from 0.01 to 60 s, and down to one readout node, one builder and two storage nodes. A separate
  script checked each fragment's coverage and the last value of each span, and each run verified, replayed and exported.
- **Counts.** Straight after `submit`, `status` had the exact `accepted`, `saved`, `refused` and `bytes_fetched`. They
  stayed so through the deaths of the leader, all readout nodes, all builders and all trigger nodes, and a restart.
  They are null while no trigger node answers.
- **Files.** Of 31 variants of a decision file and 28 of a configuration, each gave the same result or a refusal that
  named its cause. One of the 28 was lost to a quoting mistake in the trial; a path with spaces worked by hand.
- **Limits.** About 100 cases at and beyond the limits of decisions and configurations ran under `ulimit -v 1500000`.
  None crashed. A line of 600 MB was refused in 2.7 s, and the next line was played. The limits on a client's backlog,
  on the number of hosts and on the web page's requests were not tried.

## A run of a million records

The `demo` profile took them at 40 kHz with no refusal. Each has one module: 10 links of about 5 samples. The run was
rolled before it was read. These are single timings at a load average of 20 to 35, with the commit 67e78b1.

| Command | Seconds | Largest process, MB |
|---|---|---|
| `status` | 0.01 | 14 |
| `list --json`; readable | 0.80; 1.5 | 39 |
| `list --module`; `--type` | 0.30; 0.31 | 18 |
| `get` by number; by time; by key | 0.03; 0.02; 0.20 | 17 |
| `get --json` of all | 5.6 | 278 |
| `explain` by number; by key | 0.03; 0.27 | 16 |
| `livetime` | 0.02 | 14 |
| `replay --json` | 0.70 | 39 |
| `verify` | 1.4 | 356 |
| `export`, 3.1 GB in 40 files | 40 | 71 |
| `release` | 49 | 48 |
| `down`; `up --detach` | 0.48; 2.3 | 14 |
| The page's search: newest; by number; by time | 0.23; 0.26; 0.29 | |
| The page's search for a key that no record has | 1.2 | |

The searches were timed with `curl`. Repeated three times after the restart, the newest took 0.06 s, a number 0.04 to
0.14 s, and the absent key 0.44 to 0.49 s.

## The second trial

It used new copies of the same kind of root, and an unpacked archive with no `.git`. Other work kept the load at 18 to 48, and
at up to 92 in the last row.

| Commit | As | Step | Result |
|---|---|---|---|
| 67b5c58 | root | `make demo`, on 8 cores | Works, in 134 s with the packages and the build. The rest compiles in 112 s. |
| | | The README's own cluster | Every line works |
| | | `make test`, on **2 cores** | At the first try, 83 of 83 CTest tests in 137 s, and 476 of 476 cluster tests in 19.4 min, with none skipped |
| | | `make package`, then `apt install` in another root | The main job as `pluck`. As an ordinary user: the Python example, the C++ snippet, both C++ examples, and `dpkg -x`. A purge keeps the records. |
| d490140 | a user with `sudo`, in `~/my pluck` | `make demo` | Works |
| | | `make test`, on 8 cores | **Failed twice,** for the first two faults below. With both fixed: 83 of 83, and 468 cluster tests, with 44 skipped that need root. |

| Fault | Done |
|---|---|
| In a folder with a space in its path, `make test` could not start the cluster tests, and `make python` printed a broken `export` line | Quoted |
| For an ordinary user in a chroot, Chromium found no sandbox, and the web page's four tests failed | `make test` installs `chromium-sandbox` |
| The package lacked the journal, so 11 links of its manual led nowhere | It has the journal, and a test follows every link |
| `verify` said "1 records" and "1 packs", and `up` "1 nodes are ready" | Reworded |
| The manual said that a link node counts lost packets, and it counts frames. It did not say that a plain `pluck bench` needs 20 GB. | The manual says so |

### The manual's commands

They were run at 67b5c58 and worked. Loads were cut to a few seconds and often to lower rates, the simulator to 200 seeds, the
mutations to 6, and the soak to 60 s with power cuts. The 253 hosts of the deployment example were listed, and a copy cut to 11
hosts ran on one machine's addresses. Prometheus scraped a cluster with the example file.

Not run: the `systemctl` lines and the units, since no systemd runs in a chroot; the `ssh` tunnel; `.ci/run`; the soak without
power cuts; and what needs separate machines.

### Limits

Commands ran under `ulimit -v 1500000`, and Python under 3000000. Nothing crashed, and each refusal named its cause.

| Limit | Under it | Over it |
|---|---|---|
| The configuration's ranges, size, dots, links and hosts, in over 120 cases | Loads | Status 2 |
| `key`, `type`, a line, hits, 1970, 24 hours, the buffer's age | Not refused for that | `invalid` or `too_late` |
| A window's end | Saved at 10.2 s ahead | `invalid` at 10.3 s |
| A window's length | Saved at `hold_s` less a frame | `too_large` at a frame more |
| A record of 256 GiB, on `full` without readout nodes | `busy`, for lack of disk | `too_large` |
| A module's part of a record in `get` | 260 MB, in 270 MB of memory | 280 MB in 282 MB, and the same output without `TMPDIR` |
| Lines that are not due; unread events | | Reading stopped at 862,000 lines in 224 MB; at 519,000 in 115 MB |
| Decisions without an answer: small; of 200 hits | | Reading stopped at 1,076,000 in 200 MB; at 52,000 in 332 MB |
| The page: a request; connections; pictures at once | 16,384 bytes; 256; 8 | 400 at 16,500 bytes; the oldest is closed; 503 for 4 of 12 |
