# Planning by group and class

## The problem

On striped `full` every job drew on dozens of hosts. One dead machine made every trigger `busy` for 10 s, a hot region had
26% refused, and an overload let in 29 s of work. Five lanes, riders and promotions tried to pick the victims apart afterwards.

## What was built

Modules with the same hosts form a group, with three queues, and admission looks at each group and module.

**Retries stay below the planner.** Before, a trigger whose job lacked a module was handed back and planned again, on all links of
that module, and long windows needed a second scheme for that. Now a job's packs stay with its task, and only the missing links
become a new job. A dead host's nine neighbours are fetched meanwhile, so the end of the wait moves no samples.

**A module over its share is bulk as a whole.** Sending only the excess to the bulk class would let the rest fetch overlapping
windows a second time, up to a quarter of the module's samples. The share rises with the median module's demand, because at
450 kHz on `wide` most modules would otherwise be over it.

## Measured

`bench-sequencing --seed 1` runs the real leader in simulated time. With `--host-speed` the hosts are a model: each makes its
parts one after another at that many MB/s, and there is no network. So these figures show what is admitted, and not real waits.

`--rate 20000 --mix flood --seconds 16`, the longest wait in seconds of an accepted trigger, with `max_wait_s = 2`:

| Build | 100 MB/s | 150 | 200 | 300 | 600 |
|---|---|---|---|---|---|
| A speed for each group and class | 7.4 | 6.6 | 6.1 | 3.3 | 3.3 |
| … and bulk gets as much room as normal while that queues | 4.9 | 4.9 | 5.0 | 3.1 | 2.3 |
| … and bulk is assumed half as fast until it is measured | 4.0 | 3.5 | 3.4 | 2.7 | 2.2 |

Large triggers were admitted while bulk had the hosts to itself, and then had a fifth of them. A cluster much slower than the
assumed 100 MB/s a builder can still let in too much during its first overload.

| `mixed` at 800 MB/s a host | Result |
|---|---|
| 80 kHz, with all-module triggers bulk; then normal | 5,040 jobs a second; 4,410 |
| 80 kHz, the log | 109 bytes for each trigger, with the model's short pack references. `wide` has 76. |
| 40 and 80 kHz, one host lost, `hold_s = 3` | No refusal. Its triggers wait up to 10.9 s. |
| 80 kHz, one host lost, before and after a silent node's Keeps were cut to 256 ranges | The longest step took 93 and 57 ms, in one run each on a busy machine with `-O1`. It is 4 ms with no loss. |

On `wide` at 450 kHz the leader's thread ran 964 million instructions in 0.5 s, against 952 before, by callgrind. Most of the difference is
in the summary of a page, whose records now arrive less in order. Sorting them first gained nothing: 965.

## What failed

A job's patience with a lagging link first counted from its creation. A trigger that a slow clock had already held back then
waited twice, 20 s in the simulator. A job now takes its deadline from its triggers, and those whose deadlines differ by over
0.3 s share none.

On 30 real machines a hot region that moved every second gave its bystanders a p99 of 1.24 s, the same as its own. A module stayed
bulk until its old excess was stored. It is now normal after about 10 ms of calm, and refused triggers keep a module that is still hot in bulk.

On the same machines `flood` made accepted triggers wait 12.8 s, where the model gives 2.1 to 2.8. The model's hosts never defer a part. Real
ones that are overloaded do, and a retry went to the back of the bulk queue with its age forgotten, while its bytes counted as drained.
Both are corrected. That this was the cause is a guess, and neither change had been measured on real machines when this was written.

## Not built

The finished parts of a job that waits were not logged at first. [Interim records](a-dead-host.md) came later.

Planning did not get shorter: it has about 2,050 lines, against 1,980.
