# A new leader plans a whole announced burst before it hears anybody

Status: open

**Found by** a model that wrote none of the code, by tracing a failure of `test_commands_are_answered_when_the_window_of_an_announced_burst_ends` on an overloaded machine.

**How it showed.** That test sends 150,000 triggers on 600 modules ahead of one window, and gives each command 2 s. In the failed run a standby took over 1.2 s after the window's end.

All of these had four cores of a crowded machine:

| Case | Runs | Longest wait of a command, s |
|---|---|---|
| No fault | 2 | 0.60, 0.65 |
| The leader is killed at the window's end | 2 | 3.57, 2.83 |
| The same, at 08ada396 | 2 | 3.13, 4.42 |
| Three clusters at once, and 15% of each core taken in spells of up to 0.3 s: no takeover after the window | 5 | 0.67 to 1.75 |
| The same, with a takeover | 4 | 3.53 to 8.23 |

In the runs without a kill, no step around the window's end took over 50 ms of processor time, as counted between calls of `epoll_wait`. So those takeovers came from the machine, and not from a long step.

**Cause.** `Leader::take_decisions` runs neither the judge nor the inbox until `Inheritance` has resumed every trigger. Those whose windows have ended go straight to the shards, so that lasts until nearly all are planned.
A leader that accepted the burst itself lets it out of the `WaitingRoom` in turns with the inbox ([065](065-announced-burst.md)). By the code, new decisions wait as commands do, and can become `too_late` if the buffer is short.

**Way out.** Inherited triggers that were accepted before their windows ended could leave the `WaitingRoom` in turns too. Admission must then count them before they are in jobs, or it would accept too much after each takeover.

**The test is unchanged.** It runs among the heavy ones, apart from the other suites. If it fails, look for a takeover in the trigger nodes' logs.
