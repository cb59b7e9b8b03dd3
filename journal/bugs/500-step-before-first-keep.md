# A step back goes unseen if it is over before new rings have a Keep

Status: fixed

**Found by** reading what [369](369-marks-after-two-cold-starts.md) had left, and then shown in the simulator.

**How it showed.** A window is saved. Its readout host is off for 0.1 s, comes back with its clock 0.8 s behind, and hears no Keep for 1.5 s. The same window is then saved again as complete, from the second pass.
The promises allowed that only for a step of about the time that the host was down. In bae1f6b too it happens under a running cluster.

**Cause.** New rings compared the recorded times with their own beginning only after a cold start, and only if nobody had fetched from them. Otherwise they could not tell their own records from those of earlier rings, and compared with the present.
A builder on their host reads them without a fetch, so they did not always know even that.

**A first fix.** Rings give no samples, to a fetch or to a local builder, until they have had a Keep. Every Keep has only the times up to the last record of the node's own modules. So whatever the first Keep names beyond the rings' beginning is from earlier rings,
with or without a cold start. If it names any, the rings stay shut for another 0.5 s, as before any reuse of timestamps, so that the leader hears first.

**What was tried,** on paper. The rings could note how far they have served, but a later fetch of their own hides an earlier record. The leader could hold back records of a node whose last answer is old, but a reboot has no least length.

**Cost.** A trigger on new rings waits for their first Keep, as its `accepted` did already. `Recorded::is_from_before_cold_start` is no longer used.

**What that left.** A step goes unseen if the rings begin within 0.1 s of the last recorded time. So it does for a window that was fetched from the old rings, and whose record is still not logged at the new rings' first Keep. That takes a stall which outlasts the reboot.

**Test.** `AStepThatIsOverBeforeNewRingsHaveAKeepIsKnownToo` in `clock_steps_test.cpp`, and four mutations.

## A fix of the rest, which was not kept

Commit 3d7f0ba8 has it, and its version of this file has the other options. Each part names the rings that its samples came from, and new rings open only once a leader that etcd has confirmed has told them what earlier rings gave.
Its three new scenarios pass, but the simulator's seeds 1149, 1499 and 1669 fail, and none was diagnosed. In 1499 an accepted trigger lacks 4 s under rapid replacements of etcd.
The fix may cause that, since leaders that live only briefly never open the rings.

`RingsThatBeginJustBeforeTheEndOfTheLastRecordKnowIt` shows the first case.

## Further ways

Models that wrote none of the code, testing links and dumps, got two differing complete records on real processes in these ways too. The causes come from reading.

| The clock goes back | Likely cause |
|---|---|
| Into the time of earlier rings, while the readout process is paused | `ReuseMark::note_recorded` looks at the clock only at each Keep, and misses a pass between two |
| While the readout process is paused and builders read the rings | The reuse mark rises only with a Keep, and the writer takes the stale one as leave to write those times again |
| On a board that boots after its rings have opened | Its lag counts as a repeat only at the next Keep, and a waiting trigger is logged before that |
| Likewise under a dump, while the trigger nodes stall | The dump's writer needs no Keep, and the leader marks only ordinary records |
| In a reboot, under an accepted and unsaved trigger | New rings are told only the times of logged records |

`test_a_complete_record_has_one_source.py::test_a_step_back_to_earlier_rings_is_known_though_the_readout_process_is_paused` shows the first.

## The fix

The rule was changed: see [Passes of a clock](../passes-of-a-clock.md), which also has the cost. All of the finders' scripts now pass unchanged.
`tests/sim/scenarios/passes_test.cpp` and `tests/unit/readout/passes_test.cpp` force the ways above, and every trial of the simulator now requires that complete records agree.
