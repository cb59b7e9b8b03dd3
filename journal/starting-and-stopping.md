# Starting, finding and stopping nodes

All figures are from one run each on a shared 32-core machine, whose load average was between 6 and 190. Memory and
page faults can be trusted; times are rough.

## Finding a node's process

`nodes` and `down` must find a node however it was started, with its folder deleted, and never take a zombie or a
reused pid for it.

1. **Pid files** go stale, and need a lock beside them anyway.
2. **Asking the node** fails for a frozen one, and a link has no port.
3. **A POSIX lock for each node.** `F_GETLK` names the holder, and the kernel drops the lock at death.

These were compared on paper, and 3 was chosen. A process keeps its lock while its memory is torn down, so
`/proc/PID/stat` tells a dying holder, which is waited for, from a living one, which is refused.

## A second `up` replaces the supervisor

The alternative was to signal the running supervisor. It would then have to reload the configuration and take new
flags. As it keeps nothing that matters, killing it and starting another gives both with no protocol. The price is that
it learns of inherited nodes' deaths by polling their locks five times a second.

## The size of a process

With 1,500 readout nodes there are 3,014 processes. `up` took 10 s at a load average of 190, and `down` 1.4 s.

| Linking | Shared libraries | `--version`, ms | Private memory of a link, MB |
|---|---|---|---|
| all shared | 19 | 6.5 | 2.47 |
| Abseil static | 11 | 6.0 | 2.39 |
| OpenSSL static too | 9 | 6.1 | not measured |
| and not position independent | 9 | 5.0 | 1.93 |

The guess was that dynamic linking would dominate. It does not: the gain of a fifth would cost Debian's security
updates to OpenSSL and a randomised address space, so everything stays shared. Memory grows with the configuration,
which every process holds: a link took 1.98 MB with 980 readout nodes and 2.47 MB with 1,500. A `malloc_trim` after
loading it won nothing, and was dropped.

## malloc

glibc maps large buffers afresh and unmaps them when freed. Nodes turn that off with `mallopt`. Page faults since start,
after 3 s of 2 MB records on four 200 MB/s links:

| | Builder | Storage node | Builder's memory afterwards |
|---|---|---|---|
| glibc's defaults | 32,879 | 51,785 | 2 MB |
| no `mmap`, trim above 1 GiB | 7,693 | 10,681 | 30 MB |

A node therefore stayed at its peak size, until it [learned to trim](memory.md).

## Faults found in the configuration reader and the commands

- A key with 400,000 dots overflowed the stack inside toml++. A limit of 20,000 dots in the file still
  overflowed under the address sanitizer, so the limit is 1,000 in a line, with values nested at most 6 deep.
- `CLI::Range` lets NaN through, and `up --timeout nan` became a negative time. Options use `within`.

## Hosts that go down together

Each host's `down` marks a clean end and then stops its nodes, at its own pace. The mark was on one page, so any later page undid it: a paused run's
idle page, or the two of a takeover once the leader's host had gone. At ab9da13 the takeover in `test_separate_machines.py`, followed by two
wiped disks, left a cluster that did not start by itself.

| Option | Why or why not |
|---|---|
| Let the hosts wait for one another | A `down` cannot know whether others will follow |
| No takeover after a clean end | Taking down the leader's host alone would stop the service for that long |
| **Later pages and leaders repeat the mark for 10 s** | Built. Such pages wait for their third copies, so a run that is running ends it at once. |

`lost_tail.pml` has the repeated mark, and holds in 13.0 million states. A gap is left between a takeover's two opening pages, where a newer
epoch has begun and shows no mark. To matter, the last hosts must stop in that moment and two disks must then be lost. It costs a `salvage`, and no record.

## Under systemd

The units ran under systemd 252 as PID 1, in a Debian 12 root from `debootstrap`, booted by `systemd-nspawn --boot --private-network`. The program,
the units and the configuration were copied in, and the package's `postinst` was run. Each line was tried by hand; CI has no systemd.

| Done | Result |
|---|---|
| `systemctl enable --now pluck` | Ready in 1.8 s, and `check` passes |
| `pluck up --detach` beside it; again after killing a builder; again after killing the supervisor | The same main process, no restart of the unit, and every process in its cgroup. Triggers are saved whole. |
| `systemctl restart` with a window of 3 s open | It waits, and the record is complete |
| `systemctl stop` with an accepted trigger and two storage nodes unable to start | The unit fails after 30 s, and the rings stay. After the next start the record is complete. |
| The main process killed | systemd starts everything again, and the run goes on |
| `pluck down`, or SIGTERM to a second `up` in the foreground | The unit ends with success, and is not restarted |
| `pluck up --detach`, then `systemctl start` and `stop` | The unit takes the nodes over, and ends them |
| A mistake in the file | The unit fails, and is not restarted |
| A `pluck-node@` unit for each node, the file edited, two nodes killed | They restart from the configuration in force, and `pluck down` ends all |
| `pluck up --detach` beside those units, and a builder killed | **A fault:** the new supervisor restarted the builder outside its unit, while systemd kept trying to. `up` now refuses there. |
