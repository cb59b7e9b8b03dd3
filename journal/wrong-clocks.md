# Wrong clocks

## The problem

In 88ce916 a link counted as stalled only if it wrote nothing, and a trigger waited for one cluster-wide clock. Every test in
`tests/cluster/test_wrong_clocks.py` that was run against that build (13 of 14; one was added later) failed:

| Fault | 88ce916 |
|---|---|
| A link an hour behind from its start | Its trigger was accepted and not saved in the test's 4 s |
| The same from 1 s on; links on TAI; a link 6 s late | No alarm named a clock |
| `clock_offset_s` | An unknown key |
| The clocks set back an hour under an open window, with simulated or UDP links | Accepted and not saved |
| One of two readout hosts 10 s ahead | Triggers on the healthy one were refused |
| One of two readout hosts an hour behind | A trigger on both was accepted and not saved |

## What was chosen

- **The offset is added in `World::clock()`**, so no state machine knows of it. `RingWriter` adds it itself, so that programs
  which pass `system_clock::now()` keep working.
- **One bound, `Config::longest_lag`.** `link_wait_s` would have been the simplest, but a link or host 3 s late lost nothing
  before, and should not now. The buffer alone is too short on small rings: a leader whose time is wrong asks up to 10.25 s early for a
  window that was announced ahead. Hence at least 11 s.
- **Three rules end a wait.** The node gives up a link that is further behind. The node does not wait for samples that far ahead
  of its clock, which covers clocks that are set back. The leader marks a trigger overdue by the steady clock, which covers the rest, such
  as a clock that almost stands still. The last alone would do, but every trigger on a sick link would then wait 13 s.
- **Overdue is a range of samples in the job,** not a flag. Jobs are shared, and a flag would have cost other triggers their last samples.
- **A window is refused only if every clock that it could be meant for says so.** With two readout hosts there is no majority,
  and the leader may be on the wrong one.
- **The cause is an event in the log,** not a new reason for gaps. Programs that know the released reasons keep working, and the
  event has room for the offset.
- **The key index doubts only the times of slices that it has dropped.** Its horizon only rose, so after a clock had leapt ahead
  and returned, every new decision would have been looked up in the log until real time caught up. This was read, not measured.

## A wrong guess

At first the writer allowed every link the lead by which its host's clock had been set back, and a node took its time from the link that was
furthest ahead. One of 1,200 simulated seeds had a link that was seconds ahead for good, and a host that stepped back. That link was then
written, gave the node its time, and every trigger was `too_late`. Now only a link that was on time until the step gets the allowance, and a node follows
its links only if most of them agree.

## A lead that was counted twice

A simulated seed saved a window as `not_arrived` 4 ms after accepting it, while its links ran. The first suspects were the judgement of links and a
node that had just thawed, but the window was 11.2 s ahead and should have been refused. A new leader set its time as soon as most nodes had answered, and
the modules' leads only at the next review. For up to 10 ms the old leads were added to the new time. Now the time changes only in a review, together with the leads.

The same trace showed that the wait was limited to the longest lag from now, and not from when the window was due. So a window that was accepted
before its node had told the time was given up when the node did. The limit now counts from when the window was due. And a window 9.5 s ahead became overdue too soon when the
clocks went back 5 s and another leader took over. A leader that inherits a window beyond every clock's reach now takes it to be due in 10 s.

## Links that follow their host back

At first they stayed silent until the used timestamps had passed, so a step of an hour cost an hour. The ring's sequence lock, the hold areas and
the sharing of packs all take a timestamp to name one sample. With a step of 14 s and a ring of 1.5 s, the first complete record in `test_clock_steps.py` ended 1.4 s before the step.

| Option, on paper | Why not |
|---|---|
| Simulated links go on by the steady clock | Clients on the corrected clock would ask for times that have left the ring, and real sources gain nothing |
| The writer reuses whatever has left the ring | A trigger that is stalled across the step could be saved complete with samples from the wrong hour |
| A count of steps in every stamp, claim and job | A decision has only a time, so nothing could say which pass it means |
| **The readout node marks where its claims end, and the writer reuses only what lies beyond** | |

One name needs one sample only while a trigger needs it, and the node knows that. The mark falls 0.5 s after `link_wait_s`, so that late claims
have arrived and the log and live time have the step. Those samples are lost: until then nobody knows that the first ones are not wanted.
After a step within the ring nothing is reused, since late decisions may still mean the first samples, and every window has samples.

The allowance for a link that keeps its own time now lies in the rings' memory, so a restarted link process has it. A pause of a UDP link at the step
is added by the steady clock. A link whose process was down at the step gets none, and neither does one that was always ahead. Its host has two clocks that disagree, and no evidence of which is right.

## Windows that no clock fits

A window was accepted if it lay anywhere from its slowest clock to its fastest. With a host an hour off, decisions half an hour off were
saved with gaps. One clock must now fit both ends. A window at the wrong host's own time is still accepted, since with two hosts that one may be right.

A new leader takes a node that has not answered to have its own clock, which breaks the tie between two hosts. With its clock a minute ahead and one
of three nodes frozen, it accepted a window a minute ahead and saved it with gaps. Presuming the others' time would instead refuse good windows when the one node that has answered is wrong.
So decisions now wait while that guess is over 10 s from the measured time, or nothing is measured, until the node answers or has been silent for 1 s. A smaller error is waited out.
If every readout node is silent for that second, the leader has only its own clock, and no trigger is `accepted` meanwhile.

All six cases of `test_clock_steps.py` and `test_cut_off_readout.py` failed before these changes, each for its own reason.

## Modules that stayed suspect

After one of 15 striped machines was paused, fresh windows waited 100 ms longer for good. The guess was right: a module was trusted again only
when the oldest of its ten nodes' answers was within 50 ms of the present, and nodes are asked in turn over 100 ms. It needs enough suspect
modules that they are not asked out of turn, which is why small tests missed it. With 10 modules striped over 10 nodes on loopback, the median
wait in 88ce916 went from 13 ms to 116 ms. Each node is now judged by its own clock at its own answer, and needs to catch up only once.
