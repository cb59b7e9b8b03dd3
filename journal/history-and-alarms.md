# A history for shifters, and one alarm for each cause

**The problem.** A model that wrote none of the code used the page as a shifter would. An 8 s stall of a link spoiled 1,601 records, and was in none of 30 log files. The page said "No alarms" in green while 99% of the decisions were refused, while the run was paused, and for 62 s after the source had died. A frozen leader advised a lower trigger rate. A normal start flashed 13 alarms, and some advised `retire`.

## Where the history is kept

| Option | Why not, or why |
|---|---|
| Events in the run log | It cannot be written without a leader or with full disks, which is when there is most to tell. The log is freed, so entries would have to be restated, and finding them means reading pages. |
| One file of the monitor's, filled from its polls | Simplest. But a pause and resume between two polls leave nothing, and `down` ends the nodes before the poll that would see its stop. The monitor usually shares a host with a trigger node, so the failure of that host would lose both the takeover and all access to the history. |
| **A copy on the monitor and on each trigger node, merged** | Chosen. Whoever sees a thing enters it: the leader its commands and its own accession, the monitor the alarms. |

Only the third was built; the others fail on the cases named, whatever they cost.

An entry has a random id and a revision, and merging keeps the later revision, so order and repeats do not matter and no consensus is needed. A command's id comes from the command's own, so a new leader that is asked again enters the same entry. The file is written on a thread of its own, and a leader's thread only ever handles 200 entries at a time.

The bound first seemed simple: drop the oldest. But one link that flaps would then push out a year's commands in a night. So the kind with the most entries loses its oldest, and an alarm that keeps returning is counted in its third entry.

Alarms' texts have figures that change each second, so an alarm needs an identity. A key given at each of the 50 places that make a text would have changed a released message. Instead the identity is the text without its figures, where numbers of links and nodes are no figures. The entry keeps the text with the highest figures: the first says "3 records with gaps" and the last says the same, when the truth was 1,601.

Alarms are not seen while the monitor is down. That time gets an entry, so that an empty stretch means calm. Its beginning is the file's time of change, which is set each second; a record each second would have needed room on a full disk.

## One alarm for each cause

Hiding the follow-on alarms was rejected: a guess at the cause can be wrong, and scripts look for `single_copies` before they stop a node. So each alarm says which symptoms it is and which it explains, the explained ones are shown under it in small print, and it takes their severity. `alarm_kinds` and `pluck_alarm` still have all.

A first draft let any silent node explain any delay. Then a standby that had been dead for hours would have taken the blame for a real overload. Now a silent trigger node explains only a change of leader in the last 10 s, and that explains the delay.

"Lower the trigger rate" came from adding time without a leader to time in which the leader was busy. They are now counted apart.

Looking at real faults showed what the design had missed: effects outlast their cause. When two frozen builders woke, `busy` stood alone for 11 s and advised a lower rate, and a rack's return made eight entries. So the monitor remembers for 15 s what was explained, and those symptoms come under one alarm, `recovering`.

## A start

A plain grace period would hide a fault in the first seconds of a run. A start is therefore over as soon as any of these holds: the monitor has seen every node at work, a run is open, or a node is 30 s old, plus 50 ms for each node (800 nodes on one machine took 21 s). The monitor polls every 50 ms until then. Only silence and waiting are excused; a refused folder is not.

## A dead source

The page's top line stops being green after 3 s without a record, whatever the rate. The alarm must not cry wolf, so it waits for 20 mean gaps (5 to 60 s) at the median rate of the last seven polls. The median keeps a single burst from counting as a steady source. A source that has paused twice in five minutes gets twice that pause.
