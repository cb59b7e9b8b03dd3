# Second users, copied folders, and what a parent passes on

A model that wrote none of the code found these by using Pluck as people do. Each row was seen once on bae1f6b. The options were compared on paper.

## A second user

Root ran `up`, a run and `down` in a user's cluster. The user could not read the new files, `up` advised `salvage`, and 20 of 20 saved records were gone.

| Option | Verdict |
|---|---|
| Root hands each file to the owner | Every place that makes a file must remember to. `apply` did, and nothing else. |
| Root becomes the owner | It would surprise, and the limits, groups and environment would still be root's. |
| **Refuse** | Chosen, in `take_charge`. |

The owner of `cluster.dir` is the wrong test, since root often prepares that folder for a group. The folders that only Pluck makes are the right one. Root alone is also refused in a
folder that is merely a user's. File systems that show one owner for all files would be refused for ever, so a mismatch is confirmed by making a file. Root's clients also wrote the cache of addresses, and no longer do.

## A copied folder

The copy's configuration in force kept the original's ports, whatever its file said, and it had the original's credentials. So `run stop` there stopped the live run.

| Option | Verdict |
|---|---|
| Ignore a configuration in force that was made elsewhere | A copy whose ports were not edited still reaches the original, and a moved cluster would take a half-made edit. |
| Give the copy new credentials unasked | It would split a cluster of many hosts that moves one of them by copying. |
| **Refuse while the original exists** | Chosen. It also holds while the original is down, or the twins would later command each other. |

On another machine the original cannot be seen. The inode of `in-force` still shows that the folder was copied, but so it does for a restored disk, which must start unattended. So there the copy
is refused only if its file also has other ports or addresses. Absolute `storage_dirs` would let two clusters write one folder. A storage node now holds an abstract socket named after its folder, since a lock on a file there would keep the disk from being unmounted.

## Inherited state

| Inherited | Did | Now |
|---|---|---|
| SIGCHLD ignored | Exit statuses were lost, and etcd's version was blamed | Reset, with the signal mask. SIGHUP and SIGINT stay ignored, as nohup and shells mean them. |
| `ulimit -v` of 8 GB | etcd mapped 11.8 GB in all, and died | It has a quota of 1 GiB, and the demo's nodes start under 4 GB |
| Lower limits | `up` advised `retire` | Named before the start. The other nodes' peaks were 1.08 GB for a trigger node, 0.16 for storage and 0.15 for a link. |
| umask 0 | Anybody could write the configuration in force | Nodes add 022 |

Raising soft limits was rejected: somebody has set them on purpose.

## Files that change under a command

An export now remembers each listed file's inode, size and change time, and before it ends checks those that differ. Reading all files again would double its time.
Lines that are appended to a file of decisions are not played, since nothing says when such a file has ended and its last line may be half written. `submit` says so and exits with 2.
