# Restarting within a run

**The problem.** A new setting or version took `down` and `up`. That refused everything for 3 to 6 s and emptied the rings, so a dump just afterwards lacked 8 of its 9 s. The idea of the remedy is that each change looks like a fault that is survived anyway: one node crashes, and comes back with another program or other settings. No Machine learns of a change.

## How a node is asked

A restart must work at format 5, since it is what raises the format, and what takes a cluster back to 972fa891.

| Option | Verdict |
|---|---|
| A metric `stale` in each report, and a new message to exit | The first design. A report may not wait for a disk, so the metric would need a thread in every node, or be a poll old: `status` just after `up` would have said that nothing is stale. And a new kind of message breaks C4 at format 5. |
| Send the new kind only to nodes whose `Setup` shows a new program | It would work, but "a connection of version 5 carries only the last release's kinds" would no longer be checkable. |
| **The question is the payload of `AskSetup`** | **Chosen.** 972fa891 sends a payload back, which is how it is recognised. A new node answers from a thread that lasts for one look. |

The price is that Prometheus and the web page do not show stale nodes. And since nodes no longer send the old list of settings, the `check` of 972fa891 takes them for misconfigured.

A request to exit names the process's random life, and the node judges by itself whether it is stale and whether anything would start it again. So a repeated or late request does no harm. Running the new program in the same process was rejected: it keeps descriptors and threads' children in ways that no test of a crash covers.

## Who decides that a node is stale

Comparing a node's settings with the log's on the asking side fails between versions, which have other keys and defaults: the node would be stale for ever. Going by the node alone misses a host that has not heard of the change. So the node's word counts once its host's copy is the logged one, and the asker's comparison only before.

## The supervisor

- It asks the leader every 5 s, but after the first answer takes only live keys. Otherwise a data host that had run on through a `down` and `up` of the others would have killed its link processes unasked.
- It first asked through a standby when it did not reach the leader, as `apply` does. Reading the standby showed the danger: one that is cut off from the leader takes over for a stranded client, and the supervisor on its own host would always have been one. So a host that is cut off from the leader stays behind, and `restart` says so.
- A `pluck up` in the foreground cannot simply run the new `pluck up`: if that failed a check, systemd would end every node. It first tries a hidden `up --resume`, which only loads the configuration, and which 972fa891 refuses. So after a roll-back the newer foreground process stays, over an older supervisor.
- A host without a copy still takes the cluster for new if nobody answers. Guessing 5 from its folders would leave a restored cluster of format 6 slow until an operator acts. So at the first leader's word its nodes, but for the links, are started again, and `up` waits for that.

## What the order had to learn

- The design skips dead nodes. With a bad program, each repeat of the command would then have ended one more builder. Now a silent node on a host that is up holds back its own role.
- A bad program need not fail at once, and a node takes 0.2 s. So the restart also halts if a node that it has replaced ends again.
- `restart --here` on all hosts at once would find three etcd nodes ready and end them all. They now take turns by the time of day.
- etcd's member gets SIGTERM first, so that it passes etcd's own lead on. An election takes 0.3 to 0.6 s by its settings, which is where a takeover begins. This makes an etcd node's restart last 1.6 to 3.4 s. The waits without it were not measured.
- `archive.dirs` is not live, though the design has it. Nothing tests a leader and archivers that differ in their folders, and the next step after them is deleting.

## Measured

`bench/live-changes.py build/pluck RELEASE --seconds 28`, three times on a quiet machine of 32 cores, just after bb661bae. That is before the leader's rows and scribe, and before the etcd nodes' turns. It has 1,500 UDP links of 0.2 MB/s on ten data and three control hosts at loopback addresses, and a buffer of 4 s. `pluck bench` sends 20 kHz of `mixed`, and a second client asks 50 times a second for all modules, 3.2 s back. Every run verified, and no link process ended.

| Change | Nodes | Took, s | Refused or incomplete | Longest wait, ms | Of the old windows |
|---|---|---|---|---|---|
| Upgrade, host by host | 40 | 15.4, 15.9, 15.6 | 0 | 167, 271, 251 | 150, 257, 248 |
| Four settings | 27 | 9.2, 8.1, 8.6 | 0 | 92, 103, 98 | 84, 95, 81 |
| Roll back | 40 | 22.1, 16.5, 21.2 | 0 | 334, 344, 326 | 324, 335, 317 |

A change of version waits longer than one of settings. It restarts the readout nodes too, and its supervisor is new, so it notices the end of a node that is not its child only at its next tick of 0.2 s. Waking it sooner was planned, and left out since the target is 1 s. Why two roll-backs took 5 s longer was not found.

## Wrong guesses in the tests

The simulator's operator first changed every setting at once. A mutation that left trigger nodes fresh after a change of `[admission]` survived, since `volume_s` restarted them anyway.

## What is left

- Nothing was tried on several machines, or under a real systemd. The tests stand in for both units.
- Link processes keep their program until `down`, and so does a foreground `up` of 972fa891.
- Spare hosts, a detector that grows, and restarts in waves have [their own entry](spares-and-stages.md).
