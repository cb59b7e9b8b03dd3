# The configuration in force

## The problem

At 88ce916 every process read the file when it started. Each of these was reproduced with that build, by
`tests/cluster/test_configuration.py` and `test_up_and_down.py`:

| Done | 88ce916 |
|---|---|
| Three `[[host]]` tables rotated | The next run was number 1 again |
| `builders` raised in the file, and a readout process killed | `status` found no leader. With a half-edited file it exited with 2. |
| One more builder, after `down` | Other nodes' ports moved |
| `min_charge` edited, trigger nodes restarted, `run roll` | Applied without a word |
| `down --keep-run` with a window open, or under a steady stream | Exit 0, and accepted triggers incomplete |
| `down --timeout 1` with the builders dead | A warning, exit 0, and the rings gone |
| `up` during `down` | Both succeeded, and no node was left |
| `up --detach` beside a foreground `up` | The foreground one exited with 1 |
| A stand-in for etcd 3.7 | `up` failed and advised `retire`. `check` passed for unusable versions. |

## Decisions

**Ports depend on the past.** A new cluster's ports must stay as documented, with storage nodes after builders, and a new
builder must move none. No function of the file alone gives both. So a configuration is its text and a list of places, and a machine
without a copy asks the trigger nodes. Their ports are fixed, and the asker tries each on each of their hosts. The handshake lets
such an asker in with credentials alone. Keeping the copy among the credentials was considered, since new hosts copy those
anyway. They may be deleted, and a client's copy of them is never renewed.

**A proposal inherits from the last places that the log confirmed,** and not from the last that were tried. Otherwise two hosts that
had tried different edits could disagree for good, with no leader to settle it.

**No revision numbers.** A counter fails when a host misses an `apply` or loses its copy, and a timestamp would let a clock decide.
A copy is marked as a proposal until a leader is seen, and a trigger node logs its own only while etcd shows that no leader has served.

**The storage nodes say whether there was a `down`.** A trigger host's own mark is not enough. One that was down for repair through an `apply`
and a power cut came back with a proposal, led first, and logged its file's selection over the applied one.

| Option | Why or why not |
|---|---|
| Let a reboot clear the mark | That host's mark is made after the reboot |
| Take a file only after a clean end | A cluster that is taken down without a leader could not be given a new selection |
| Let a proposal name the configuration that it replaces | The last hosts go down without a leader, and may not know it |
| Ask the other trigger nodes | A cold start does not wait for them |
| **Ask the storage nodes** | Built. The search hears them all anyway, and each knows whether its host has seen a leader since `down`. The verdict goes into etcd, for a takeover before the first commit. |

One storage host that missed the `down` thus keeps the log's selection. `status` then says that the file differs, and `apply` takes it up.

**The handshake also compares where the samples come from.** A machine with no copy reads its file while no trigger node answers. With an
edited `tracks_hz`, `pluck tracks` there made decisions for tracks that the links did not have, and the cluster saved them once it was back.
Remembering the last answer on that machine was rejected, since it is as wrong after a proper edit. Now all that a client's answers depend on is compared
on each connection. The exception is a run whose logged settings are lost: readers put the file's in their place, and say so.
A command that asks no node, such as `tracks`, has only the file to go by.

Both cases are in `tests/cluster/test_separate_machines.py`, and failed at ab9da13: the next run had the old `min_charge`, and the decisions were not refused.

**Each run logs it again,** so that a takeover needs no page from before the run, and old pages can be freed later.

**A host gives way only on what would split the cluster:** the detector, the rings, the samples' source, and nodes' hosts and ports.
Other keys, such as a quota, could differ between hosts before, and still can. `check` names them.

**`down` ends a copy by renaming it,** which works on a full disk. The lock between `up` and `down` is on the folder itself for the same reason.

**`down --keep-run` closes the host's modules.** Waiting alone leaves a gap between the answer and the kill, in which more are accepted.
Pausing the run would stop the other hosts' modules, and outlast a `down` that is killed. The closure lives in the leader and ends
with the asker's session.

**Without a leader, `down` asks its own readout nodes whether they have claims.** The last hosts of a cluster always go down without a
leader, so that alone cannot be a failure.

**The search for the log's end** asks the configuration's storage nodes, and does not end while the newest page names another that is not
retired. `up` refuses to drop a folder that the copy names. Storage nodes are numbered without gaps, so a count in the page is enough.

## etcd

Only 3.4 and older were at hand as packages, so no later one has been run. The renamed option is tested with a stand-in that refuses
`--experimental-*` and passes the rest to 3.4. For anything else, `etcd --version` is run with all options, which it parses first.

## A wrong guess

The first test of `down --keep-run` passed on 88ce916. Its window began a second ahead, and `down` and `up` together took less.
It now begins before `down` does.

## Left for adding nodes in a run

`Difference::is_live` says what `apply` may change, and the leader refuses another shape. A host hears the leader's configuration once for each start of its
supervisor, so it would have to keep listening. A long-lived client keeps the configuration that it loaded.
