# Loops of the leader without a budget

Status: open

**Found by** a model that wrote none of the code, reading the trigger service. It listed about 25 loops, and ran none.

**How it showed.** With 4,096 modules of 16 links striped over 16 readout nodes and one node silent, there were three takeovers with no cause, on a crowded machine. No other case below deposed a leader through a step of its own. One hung the builders, which is [179](179-builders-hang-on-striped-links.md).

**Cause.** Budgets count results, not work, and the same thread must write to etcd every 0.6 s. A successor inherits the input, so one long step became endless takeovers.

**Fix.** For the kind: a node that was deposed after a slow step allows later leaders three times its length (`StepMeter`). A step is slow if it used 0.1 s of processor time, so freezes and kills are handled as before. Its length is by the clock, since on a crowded host twice the processor time would not be enough.

For single loops:

- Choosing a builder sorted one entry for each link of the job, which was most of the leader's time on wide striped modules. It now joins sets of nodes.
- A job's ranges of links count against the budget. Reports with deferred links or many gaps are taken within a budget, not in the message handler.
- The Keeps of one review cover about 16,384 modules, counted for each node. All nodes used to fall due together after a long step.
- The search for old decisions pays for the bytes that it decodes. This is from reading: it showed in no measurement.
- The waiting room and the planner's gaps are in [65](065-announced-burst.md) and [64](064-millions-of-gaps.md).

These are the longest rounds of any trigger node's event loop, in processor time between two calls of `epoll_wait`. Each is from one run, on a machine with a load of 60 to 120. A dash means not measured.

| Case | Before the loops' fixes | After |
|---|---|---|
| 8 modules of 8,192 links on 2 nodes, triggers on all at 100 Hz, one node frozen | 98 ms, and the builders hung | 37 ms |
| The same: takeover, node given up, links stalled | 42 ms, then no progress | 54, 48 and 68 ms |
| 4,096 modules of 16 links on 16 nodes, the same faults | 164 ms, and 3 takeovers | 133 ms and none |
| 4,096 modules and 16 shares in a stall, 62 rolls with stalled links | - | 80 ms |
| A million unsaved triggers, a silent node, a takeover, and their saving | 150, 51 and 210 ms | - |
| A million retries of one unsaved trigger | 23 ms | - |
| Draws of 4,000 modules, their late retries, and old decisions of 65,536 hits | 29 ms | - |
| One record with 15.6 million gaps | Endless takeovers | 63 ms |

The 150 ms were mostly the growth of two hash tables, and the 210 ms memory going back to the system. The 133 ms are mostly claims being spread to all nodes of 4,096 modules.

**Not measured, and still without a budget.** Thousands of readout nodes (`ModuleWatch`'s constructor is links times nodes); hundreds of silent nodes with narrowed claims; hundreds of draining runs; floods of status requests; thousands of modules that each wait for a retry; millions of gaps on a node that returns, which `ReturnFetch` sorts on the leader's thread; a standby that applies many full pages at once. By the fix for the kind each should cost a few takeovers at most.

**Test.** `test_long_steps.py::test_a_step_that_is_slow_on_every_leader_is_left_to_finish`, and `step_meter_test.cpp`. The budgets of single loops have no test of their own. `Sequencer.RequestsForTheStatusAreAnsweredWithinABudget` is expected to fail: a thousand requests that arrive together are all answered in one round, at more than a budget's work. The other remaining loops have no test, and none is known to depose a leader.

**Cost.** One system call every 10 ms. For a minute after a slow step, the node that made it takes over later. With over 16,384 modules counted for each node, a Keep may go out a few reviews later.
