# Live time is what is left after each cause has taken its stretches

Logged stretches overlap, come in pieces, and may stick out of their run, so adding up their lengths would count time
twice. Each cause in turn is subtracted, as a set of nanoseconds, from what is still live. The sum is then right by
construction, and a unit test compares it with counting every nanosecond. Nothing else was built.

Exclusion turns no trigger away, but a module with no link left records nothing, so it is the last cause. A module with
only some links excluded stays live, and the links are listed apart.

## Refusals with no lost time

A cluster test with a 30% share and 50 ms windows had 11 triggers refused as busy while the run showed 100% live time. A
module was logged as busy only with 95% of the common hold area taken, and these windows stopped fitting before that.

Making the module busy for all triggers after such a refusal would let one long window shut out short ones that fit.
Counting the time as dead would be wrong for those short ones. So the leader remembers the window that it refused, and logs
`large_backlog` for that module until it would fit. The test had expected the cause `module`, and now accepts either.

## Live time that was wrong

Four faults were reported against 88ce916. Each has a test in `tests/cluster/test_livetime_faults.py` that fails on that build.

| Fault | 88ce916 logged | Cause |
|---|---|---|
| All trigger nodes frozen for 2 s; etcd frozen for 1.5 s | 0 s dead | Only a takeover logged `leaderless` |
| The leader killed 0.25 s into a busy spell | 0 s of `backlog` | A spell was logged in pieces of 0.5 s, after the fact |
| All clocks set back an hour | A run of length 0 | Events were dated by the detector time |
| A new leader whose clock is 20 s ahead | Up to 20 s `leaderless` | It logged before any readout node had told it the time |
| `shares` changed after a run | Another table of types | The reader took the types from today's file |

**Spells are logged when they begin.** Shorter pieces would only have made the error smaller, and cost pages on full disks,
where six minutes of them used up the room that `run stop` needs. A spell is now two events however long it is, and one
that is never ended is dead until the next leader speaks. The other half is the time up to which the log is trusted: the
value in etcd used to say "served until now" even when the page with a spell was not committed, and a second takeover
could lose the first one's gap that way. It now says how far the committed pages account.

**A run has its own clock.** The options:

| Option | Against it |
|---|---|
| Detector time, made monotonic | After a step back of an hour it stands still for an hour |
| Log each step of the clock, and let readers undo it | Every reader needs that, and a step during a takeover is seen by nobody |
| Steady time since the run's start, handed from leader to leader (chosen) | Two hosts' steady clocks cannot be compared |

For the handover, a standby notes on its own steady clock when it saw each reading in etcd. That alone is off by up to one
poll, 40 ms, for each takeover, so the detector time refines it, within those bounds. A node that was not watching has only
the lower bound, and the detector time. Clients wait for that first reading, 250 ms at most.

A wrong guess: the first test of the 20 s passed on 88ce916, because the run was stopped at once and its end cut the false
stretch short. The test now lets the run go on for 3 s.

## Modules that cannot deliver

With a link and a readout process frozen, 88ce916 showed 100% live time beside a third of incomplete records. The readout
nodes now tell the leader each link's trouble and how long it has lasted, and the leader logs a spell from then on.

The first idea was to treat a link that is skipping samples the same way. But "skipping" holds for 0.3 s after each loss, so one
lost packet a second would have made a module 30% dead. That errs towards dead, and is as wrong for the physics. The ring now
keeps where its last gap ended, and the leader logs the length that was lost. In the test, 10 ms of every 200 come out as 5%.
One event for each gap could be 15,000 a second on the full detector, so a module's gaps are joined for a second.

The test of a window with no sample fails on 88ce916 too: the record is complete, and `saved` says that it is not.

## A run's end

A link's gap is known when the link goes on, and a stall after `link_wait_s`. Three ways were built:

| Way | Result |
|---|---|
| Add whatever is learnt later to the ended run | An export straight after `run stop` disagreed with `pluck livetime` |
| Add only stalls and gaps of 0.25 s or more | Short gaps in the last 0.1 s counted as live. An export had 0 s dead for a link that had been frozen for 0.2 s at the stop. |
| Hold the run in `stopping` until every link has reported (chosen) | The figures never change after `stopped`. A stop takes a round of the readout nodes longer. |

The leader keeps an account for each run that is not final, and gives every report to all of them, so a roll needs no special case and
holds up no trigger. The command's answer waits up to 1 s, so that `pluck run roll` followed by `pluck export` still finds a finished run.
A new leader does not know whether an inherited `stopping` run was complete, or when it ended. It accounts again up to its predecessor's
last word. Readers clip and unite the stretches, so that needs no new field in the log.

Reading the other limits turned up more:

| Fault | Fix |
|---|---|
| A new leader counted all gaps of a steadily lossy link again: 2.46 s dead for about 1.5 s, after a run of 6 s | The readout node remembers the count that it last told an earlier leader |
| A gap that ended while nobody led was forgotten after 0.3 s | A loss is reported until a leader has been told |
| A gap that ended while its readout process restarted was never told | A new process reads the latest gap from the ring |
| A dying leader took up to 1 s of gathered gaps with it, and a stall or full disks discarded them | They are logged at 0.1 s, and kept |
| A link that was included while stalled was dead for its excluded time too | Its troubles count from the inclusion |
| Scattered gaps of two links were placed on top of each other | The node says whether they are scattered, and then they are added |

The first row and the end of a run have tests in `tests/cluster/test_livetime_at_the_end.py`, which fail on ab9da13. The others were found
by reading. Scenarios in `tests/sim/scenarios/livetime_test.cpp` cover all but the fourth row.

## What stands

- **Scattered gaps err towards dead.** Their exact union needs every gap's place: at 1% loss on the full detector, hundreds of thousands
  a second through the leader's one thread. The records have the places.
- **The length of an outage of all etcd members** comes from the hosts' clocks, since no steady clock outlasts a power cut.
- **A short stall whose only report dies** with the leader loses up to `link_wait_s` on one module. It takes two
  faults within the same moment. Closing it needs an acknowledgement of each loss after its commit.
