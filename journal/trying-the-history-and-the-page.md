# Trying the history and the page

A model that wrote none of the code used Pluck as a night shifter would, on real processes and in Chromium. The
detector had at most four modules of two links, on one host. Several clusters shared two cores of an overloaded machine, so no
time here is a measurement of speed.

## Tried, and right

- The history kept every entry through `kill -9` of the monitor and all trigger nodes at once, through `down` and `up`,
  through archiving under `[archive]`, and with a different byte damaged in each of its four copies.
- It has entries for exclude, include, retire, reinstate, release, archive, apply, trust, salvage and handover.
- `--since` takes UTC and offsets, and says what is wrong with other times. Comments with quotes, markup, line breaks,
  escape codes and non-ASCII letters stay text in the history. Markup stays text in the page's list of runs.
- `livetime --intervals` matched a pause, an exclusion, a frozen link process and a frozen readout node to about 0.1 s.
  It gave the same answer from the archive.
- The page was not green during a pause, after a stop, or once the only source had been dead for some seconds.
- A frozen link process, readout node, builder or leader, or two frozen storage nodes, gave one alarm each. Its advice was
  followed for the readout node and the builder, and worked. No start without an open run raised an alarm.
- Stop says what it waits for. Alarms and the out-of-date banner stay in view. Searches span runs and take the tables' own
  times. A click on a module drops the old filters. `list` fails within 2 s when the cluster is down.

## Found

1. A 200 Hz source was killed while calibration pulses went on at 1 Hz. The page said "Recording. No alarms." in green,
   and the history has nothing about it.
2. While link 0 was excluded, gaps on link 5 were shown only as following from that exclusion, though no record included link 0.
3. After 8 s without etcd there were two critical alarms. One said to have the trigger source's delay and clock checked,
   and the source was sound. The other said to do nothing.
4. An ordinary `pluck down` often enters "triggers are refused on module 0, 1, 2, 3" after the run has stopped. It shows as
   "not over" until the next start. The `down` itself has no entry.
5. The page stayed green and counted no refusal while `pluck submit` itself refused 3,000 decisions as invalid.
6. Commands that changed nothing are entered as if they had, such as the reinstatement of a node that was never retired.
   `salvage --empty` is entered as going on "from what was left of the log". The entry of `apply` does not say what changed.
7. With all four copies of the history overwritten, it said that this host has no copy. After a start it began anew, and
   no log mentioned the history.
8. One step of one link's clock gave two critical alarms, and `pluck trust`, as advised, a third entry for 10 s.
9. With every link excluded and no sample saved, the page said "Recording with gaps" and had only a warning.
10. An alarm that came three times for moments is listed as lasting 76 s, from the first start to the last end.

## Not tried

Several hosts, cut networks, full disks, the history's limit of 10,000 entries, many runs, large detectors, the retirement of an
etcd node, a salvage that keeps records, Prometheus, and the example that plots a record.

## Since then

Finds 1, 2 and 4 are fixed, each with a unit test, and so are 3 and the words for `salvage --empty`, without one. None was tried again on real processes.
The manual now says that a command with nothing to change is entered too.

Later, each with a test:

- 4: `down` has an entry.
- 7: every empty copy begins with an entry that says so. All have one id and the earliest wins, so it shows a new time only if no copy was left. That needs no way to tell damage from deletion.
- 8: an alarm may name links, and then accounts for the counted losses of those links alone. One alarm for each node would have hidden another link's fault.
- 9: the exclusion of every link is critical.
- 10: an entry keeps the time in which its alarm did not stand.

Finds 5 ([641](bugs/641-what-submit-refuses-is-not-counted.md)) and 6 ([640](bugs/640-commands-that-change-nothing-are-entered.md)) are open.
