# The check of the promises after the last fixes

Models that wrote none of the code recorded what clients sent and got back while real processes failed under load, and judged that with a checker of their own. Each host was a network namespace on one busy machine, and links were simulated.

## At e2228ad7

Faults were drawn from kills, pauses, cuts, restarts, power cuts and disk faults. The checker raised no alarm.

| Seed | Records | Faults |
|---|---|---|
| 8801 | 5,699 | 16 |
| 8802 | 4,433 | 15 |
| 8803 | 5,973 | 11 |
| 8805 | 4,238 | 15 |

Seed 8804 had 8 rounds of `down` during takeovers, with 355 triggers that were all whole, and 2 salvages.

The checker excuses gaps round lost rings (2,428), unreachable readout nodes where `accepted` came with `saved` (7,252) or beside an exclusion (4), overwritten samples in long outages (41), and gaps at link faults and clock jumps. It also excuses reads that fail during an outage, and bug 1243 (2).

No random load found a loss, here or in twelve trials at 2caa70ae. Reading the code found nearly all bugs of that time, as it then found the faults for which the fixes of [1263](bugs/1263-a-manifest-that-both-folders-lack-is-not-made-again.md) and [1341](bugs/1341-a-file-with-another-files-blobs-is-not-mended.md) were undone. The load was not run again after that.

## At e7c6b48e and 9d1b9388

At e7c6b48e, three loads with 17,889 records and 47 faults showed no wrong sample or record. In a fourth, followers did not end in time, probably since they were starved of cores.
At 9d1b9388, seven loads with 33,074 records, 70 dumps and 102 faults raised no alarm. Seven runs of `archive` failed beside faults, and nobody read why. The trial of salvages stopped on a fault of its own script both times.
The bugs from 1450 on were again found by reading the code, and then shown on real processes.

## Fixes that nobody has tried to break on real processes

1340, 1441, 1462, and the last part of 1463.

## Leads that nobody followed

These have no test. Those marked "read" were not seen to happen.

- Once, after three lost disks and with later runs archived first, `archive --accept-losses` always failed with "neither folder has volume 2" for a run that has only one.
- A run whose start was lost when it was archived goes on listing its settings as lost after that page has come back.
- Noting a released run's moved folders prints "0 records". A repeat prints the true count.
- With `SIGCHLD` ignored, the Python library takes a failed command's status for 0.
- If a run's ordinary manifests are all cut short, an `Archive` refuses its sound dump.
- On a slow link, the death of a storage node has a large trigger stored twice.
- `down --keep-run` took about 50 s for six hosts, one after another.
- Read: a builder's batch of one part has no deadline. A follower whose first run is passed over knows no era until it is first read. `explain` of a released dump gives a short list of gaps with no word.
- With lost packs and a refused folder after a salvage, `list` and `get` once hung for over 60 s.
- With both archive folders hanging, `get` had not ended after 70 s, twice. With one hanging, reading a partly archived run that has a dump takes 30 s longer.
- If racks are set later and all data hosts share one, no pack gets a further copy.
- `submit - --timeout` exits with 0 if the time runs out while the pipe is open and idle. A file that is rewritten with the same size and time is not noticed.
- The alarm `data_lost` ends when the monitor freezes.
- For a released run whose packs come back, the alarm advises `archive --accept-losses`, which leaves the packs and the alarm.
- `stretches` takes 0.6 s for each part of a dump with 389,159 gaps.
- Read: the C++ readers only warn of a run that a salvage cut short, and no search names the runs that a salvage skipped whole.
- Read: a node that defers deletions keeps the orders of its version 4 stamp, so files that are copied in before it first obeys newer ones could be deleted.
- Read: after a reboot and a takeover, times that had passed before a clock stepped back may be forgotten. After a second reboot, two earlier passes of a dump may go unmarked.
