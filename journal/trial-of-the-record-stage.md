# A trial of the record stage and the rule for stalls

A model that wrote none of the code tried [the record stage](the-record-stage.md), [the rule for stalls](busy-after-a-stall.md) and the guards against operators' mistakes, on real processes.
The machine was shared, at load averages of 35 to 75 on 32 cores, so no time here is a measurement of speed.

## The record stage

It was read against the five classes that it replaced, and no rule was lost. It is stricter in one place: no interim record is logged while any further fetch is under way.

A load script with its own checker ran 15 fresh seeds, each once, with kills, freezes, cuts, wiped disks, power cuts and stalls of whole roles. That made 241 faults and 322,325 records, and broke no promise.
Nine ran before the fix below and six after it. After it, 700 fresh seeds of the simulator passed too.

## Stalls

| Promise | Trial | Result |
|---|---|---|
| One record for a key, and true answers | Seven stalls of 3 s, with retries and conflicts from other clients, a client that is killed, and a roll, pause or stop meanwhile | Held, before and after the fix |
| Sequential modules follow the triggers' numbers | The same, and `verify` and `replay` | Held |
| A stall of the leader or etcd is dead time | The same | 3.01 to 3.07 s were `leaderless` |
| Queues have bounds, and status answers | 800,000 decisions in 4 s, into a stall of 3.5 s of the builders, etcd or the trigger nodes, five times in all | The leader took 316 MB at most, and status 0.2 s just after the stall. Four saved all. One stall of etcd refused 14%, and 11 of a modest client's 600; the limit of 64 MB is the likely cause. |
| One decision without room delays no other | A stall while one module stays full | **Broken:** [395](bugs/395-one-full-module-holds-up-a-reprieve.md) |
| A short stall of storage refuses nothing | The same with `hold_s` of 0.5 and 1 s | Only if the hold area lasts for one wait, as the default one does. Otherwise a third were `busy`. The manual now says so. |

The choices for 395, of which only the last was built:

| Option | Why not |
|---|---|
| Judge all of them at each review | Half a million may wait, and new decisions would get none of the thread |
| A queue for each cause of `busy` | Causes change, so whole queues would move. A long window would still hold up the short ones of its module. |
| **The most urgent first, and a round through the others with a bound on the work that is in vain** | |

With it the healthy module saves 150 of 150 within 0.5 s, where it saved 100 after 2 s.

A wrong guess: the stall of storage beside the full module also cost 51 of 150, and passed for the same bug. The fix did not change it. It is the table's last row.

## Operators' mistakes

Root's commands on a user's cluster left no file of root's. Folders that were moved, restored or linked, and clients' copies, worked. So did ignored and blocked signals, and files that changed under `submit` and `export`.

| Found | State |
|---|---|
| If root had already run a user's cluster with the release, `salvage` still gave up a saved run whose files were only unreadable | Fixed: it refuses and names the files. Three such cases kept their run. `up` still blames a bookmark "of another history". |
| `ulimit -n 50` passed the check, but etcd needs over 150 | Passed on to the guards' author |
| After a running cluster's folder is moved, `down` looks for the credentials in the old place | Passed on |
| Until that `down`, readers say that the run has lost its data. All of it is back after `up`. | It could hide saved records too, and is [fixed](bugs/390-a-folder-that-moves-under-running-nodes.md) |

## Not settled

Seeds 700215, 700301 and 700326 of the simulator failed at 3ee7474. They pass since the changes to links and cold starts, but those may only have changed what the seeds draw.
700301 was put down to `search_before`, which gives up beyond `max_entry_epochs`, and a retry then ends in `unknown`. In 700215 the gap begins as a readout clock slows to 0.01 of its speed.
