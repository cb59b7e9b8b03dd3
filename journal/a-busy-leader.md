# A busy leader must not look dead

## The problem

Valid input, with no fault, made the leader's thread stop writing to etcd for longer than 0.6 s. Its successor inherited the
same work and did all of it in one step. `tests/cluster/test_busy_leader.py` shows it on 88ce916:

| Test | On 88ce916 |
|---|---|
| 1,000 windows of 4 s on 150 modules | 126 leaders in about 90 s, and the client never finished |
| The same as a backlog, and the leader is killed | Epoch 9, not 2 |
| 20 kHz of 1 s windows on five modules, for 2 s | Epoch 6, not 1 |
| `status` over 1.5 million unsaved windows | The leader used 0.41 cores, against 0.03 with no backlog |

All four now pass, also on two cores. The first three passed once with ten links a module, before lists had prefixes.

Four things grew: the count of each frame of a window, the Keep that listed all claims, the planner's walk over each job in a
window together with the record's list of them, and the loops over all unsaved triggers.

Figures are from `bench-sequencing`, GCC -O2, on a machine with a load of 30 to 70 on 32 cores. Times there vary twofold, so
instructions were counted with callgrind too.

## Demand

| Step | Commit | Instructions a trigger, `mixed` at 450 kHz |
|---|---|---|
| A count for each frame. A window of 2 s cost 654 µs, planning included, and one step took 559 ms. | 9f964b3 | 3,610 |
| Only a window's ends, in a radix tree that is summed up on demand | 6002c8b, a99f337 | 4,557 |
| Leaves read as bit masks; short windows skip the search for overlaps; windows counted by group of hosts | 9672bdc | 3,919 |
| A shortcut to a branch near the leaves | 818706d | 3,911 |
| Late windows are put off until a question is asked; shortcuts for both ends | "Take the shortcuts for both ends of a long window" | 3,861 |

The later rows include other changes to the leader in the same hours. Instructions misled: at 3,911 the time was still 30%
above the first row (medians of ten, 1,072 ns against 812), because the 1% of triggers that are late made and freed cold nodes.
Putting those off gave 929 ns in the same comparison. The last row took 778 ns against 670 (medians of seven), so short windows
still cost about 15% more than with a count for each frame. That is the price of a cost that does not depend on length.

Not built: B-trees of boundaries, which [the leader's thread](the-leaders-thread.md) had already replaced for being slow; and
rounding long windows outwards, which would shorten the longest window that fits.

## Claims

A Keep replaces the claims within the spans of time that have changed since the last Keep that the node answered. That needs no
order or reliable delivery, so Keeps can go through a builder. The node puts parts into force only together: a mixture of old and
new could lack a claim, or exceed the hold area. The readout node's own work for a Keep still grows with its claims.

## Long windows

Triggers join a shared window on each module, which stays open for a thirty-second of its length. A window's cost and the time
between windows then both grow with the length, and cancel. Grouping by module, not by list of modules, also serves triggers
that each name other modules.

| 20 kHz on five modules | Instructions | ns, median of seven | Bytes of log |
|---|---|---|---|
| 50 µs | 6,773 | 1,993 | 47 |
| 2 s | 8,835 | 2,425 | 95 |

At first (a99f337) both ends had to coincide. With lengths spread evenly up to 4 s, at 20 kHz on 20 modules, a real cluster
(Clang -O1) then saved 8,749 of 80,000 and refused the rest as busy. With lists that run backwards in time, of which a record
names a prefix (1667a27), it saved 28,772. Neither had a takeover. Each doubling of length still has windows of its own, so lengths
from 20 ms to 2 s cost 24,400 instructions. A window costs a step for each job in it, so fewer and larger jobs would help most.

## Budgets

They count units of work, not time. That needs no clock in the inner loops, and the simulator, whose steps take no time, reaches
the same code. A leader that inherited a million triggers had saved them all 2.6 s after its predecessor was killed, with one
takeover. With that backlog it used 0.04 cores, polled or not.

A few single steps remain that are bounded by a constant, and not by the budget: one record's lists and gaps, and the sorting of
65,536 old decisions.

## With all ten links of each module

The tests have one link a module, to fit two cores. With `PLUCK_FULL_SIZE=1`, the three tests of long windows passed in two runs of two on
ab9da13, on a shared 32-core machine at a load of 35 to 90. The second run printed the epochs: there was no takeover but the one that a test causes.
