# A dead host

## The problem

On the full detector a destroyed machine cost other triggers nothing for 10 s, and then a second: their p99 was 1.1 s, and one was refused.
All of its group's waiting triggers got their records at once. They also kept their claims on the nine healthy hosts, so a module went `busy` if
over 27% of its samples were wanted, and a new leader fetched those 10 s again.

## The burst

| Option | Why |
|---|---|
| An allowance for new triggers in each round of planning | Built earlier, and no cure. The records' pages, their release and the Keeps still came at once. |
| A fixed rate for what was held up | Not built. A link that lags sends every job through the retries, so any fixed rate caps the cluster. |
| A fixed multiple of the speed at which it came | Not built. A hundred triggers would take seconds for no reason. |
| **The faster of the two** | Chosen. Retries leave at 500 a second in each group, and records at 2 µs for each unit of the planner's budget, but both at least 1.5 times as fast as their samples were taken. |

Pages, releases and Keeps follow from the records, so they need no pace of their own. The oldest go first, so the longest wait does not grow.
The first version made up for at most 25 ms when its caller came late, even while items waited. The test of the planner's memory, whose rounds are 20 s apart, caught that.

`bench-sequencing --seed 1 --seconds 20 --host-speed 800`, with `--lose-host` and `--outage 9`. Time is simulated and the hosts are a model, so these are
counts and not waits. Each cell is the most in 0.1 s: records; jobs; kB of log; kB of Keeps.

| `mixed` | No loss | Before | Paced | … and interim records |
|---|---|---|---|---|
| 20 kHz, lost | 2,233; 215; 273; 181 | 30,130; 1,240; 4,706; 2,000 | 3,442; 238; 413; 322 | 3,314; 238; 424; 362 |
| 20 kHz, back after 9 s | | 8,734; 372; 1,445; 2,001 | 3,496; 238; 411; 321 | 3,304; 238; 415; 362 |
| 80 kHz, lost | 9,035; 249; 855; 300 | 102,551; 1,280; 8,465; 3,420 | 12,835; 314; 1,064; 668 | 12,526; 320; 1,062; 772 |
| 80 kHz, back after 9 s | | 14,665; 382; 1,488; 2,008 | 13,388; 314; 1,177; 798 | 14,141; 320; 1,186; 772 |

The longest step after a loss fell from 57 to 5 ms at 20 kHz, and from 72 to 8 at 80, in one run each with `-O1` on a busy machine.
Before, the return at 80 kHz had two triggers refused, and now none.

## The healthy hosts' claims

| Option | Why |
|---|---|
| Drop them once the parts are stored, and log nothing | Not built. These triggers have not been told `accepted`, so it breaks no promise. But a takeover would lose samples that it keeps today. |
| Log each batch's finished parts, and put them into a new leader's coverage | Not built. A trigger draws on batches that finished earlier too, coverage may forget, and sharing stops at a roll. Whether every trigger could use a part would need a proof for each of those. |
| **Log an interim record for each trigger** | Chosen. Claims are already counted by trigger, so the rule is local: a trigger's own claim ends when its own entry is committed. The entry is a `Saved` that shares its page's lists, and readers pass over it. |

With half of one module's samples wanted (`--rate 4000 --window 0.000085 --modules 1`), 19,009 of 80,000 triggers were refused before, and none after.
Over a run of 20 s with one loss, the log grew from 123 to 139 bytes for each trigger at 20 kHz, and from 101 to 109 at 80.

Only triggers that wait for silent nodes get one, so links that lag cost the log nothing. Silence takes a second to show, and a hold must have room for a little more than that.

A silent node's hold is not counted, so it may come back to more claims than fit. Sent all of them, it could fill its hold with triggers that were
never announced, and lose one that was. So its claims in force stay as they are until the new ones fit, and its modules are `busy` meanwhile.
If the builders stall just then, triggers that were never told `accepted` lose that node's links as `overwritten`. They would have been refused before.

At first a trigger with all of its links on silent nodes got an empty interim record too, so a module on one frozen node never went `busy`. A cluster test
caught that. Such a trigger now gets none, and counts against the hold as before.

## Not done

A trigger gets one interim record. If it awaits two nodes and one comes back, that one keeps its claim until the record is saved.
If the detector's shape has changed at a takeover, interim records are not used. The takeover was checked in the simulator, and its burst was not counted at the real rate.
