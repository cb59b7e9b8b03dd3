# Dumps in the leader and the log

## The problem

A supernova is 100 s of the whole detector. Asked for at the alert it was `invalid`, and afterwards 89% `overwritten`. Through the ordinary path it would be 37,000 jobs a second, and any stall of the
leader beyond ring and hold would lose samples. Its second copy takes hours, and an ordinary unsaved trigger holds up `run stop`, every later volume, the log's prefix, and how far back a takeover reads.

None of the options below was built but the chosen ones. The reasons come from reading the code.

## When the record is logged

| Option | Verdict |
|---|---|
| At the first copy, with `saved` withheld as for a pack in doubt | The record would lie among its run's pages, and could be read hours sooner. But a disk that is lost meanwhile would damage a committed record, with an alarm, failing readers and a volume that is never wholly freed. |
| **Once all has two copies** | A lost disk is then an ordinary gap, and the record never changes. The price is a record that may come long after its run has stopped, so its page repeats the decision and the run's settings. Nobody can read a dump while it drains. |

## What the log's state has

The plan was to list each open dump with its manifests. That is 200 names a second in a header that is written 140 times a second. So the state has only what was decided: the decision, its run, the layout and the exclusions.
The orders are a function of that, and the writers find their manifests by name. A takeover, a hand-over, a cold start and a salvage are then one case: give the same orders again.

After a salvage an ordinary unsaved trigger gets no record, since the lost tail may have given it one. A dump goes on, because its samples cannot be replaced, and a second record would be made of the same manifests.

## How the order travels

| Option | Verdict |
|---|---|
| In the Keep, as planned | It would have had the detour through a builder for nothing. But Keeps are made by the shards, sent as changes, and on every trigger's way to `accepted`. |
| **A line of its own from the sequencer** | An ordinary decision pays for a few tests of one flag, and one byte. The detour took 20 lines. Nodes are asked in turn, 400 a second at most, and an idle one every 10 s. |

Orders go out before the commit, since a dump that reaches to the buffer's end loses samples as it waits. A deposed leader's order leaves at worst some packs in a volume that no record names.

A dead host's share needs somebody to find what it had stored and to see that to two copies. The leader could, but a rack's shares are a million packs. So another readout node gets the same order, without rings.
That waits for the host's disk, which may have the only copy. The first version did so even for a host that had been dead for weeks, so no dump would have been saved until somebody retired it.
The log now says which hosts took the order, and `accepted` waits for that page.

## Sharing

| Option | Verdict |
|---|---|
| A volume for each dump, and the later one borrows packs | Volumes would share packs, so freeing would need references, and a new leader the lender's record. |
| **Dumps that overlap are one volume, whose order grows** | Writers know nothing of triggers. The price is that the first is `saved` only with the last. A dump that overlaps two volumes joins the later, and one that overlaps a saved dump or one of another run stores that part again. |

The first idea was to cut the run before and after a dump. But readers bisect volumes by their first pages, and a dump's only page comes hours later. So dumps have a series of numbers of their own.

## What a dump still pins

The page that accepts it stays until its first copy is written. A new leader doubts every time in a freed page's windows, and this one reaches 300 s ahead, so each ordinary decision would have waited for the archive.
The same window made a fresh standby read the log from that page on. It now passes over it, and doubts just the dump's own time.

## Admission

Room is counted uncompressed, on each readout host's own disks, and in the cluster's assured room, which ordinary triggers then leave free. They are not kept off single disks, so a writer whose own disk they fill goes to another.
A writer is fast enough if what it has not written fits half the hold area when the window's end leaves the buffer. `too_large` is the same test on empty disks.
At first every disk that a share goes to needed the room, so one full disk of three on one machine refused a dump that would have been saved complete.

## What the simulator found

In the first 400 random trials with dumps, one lost samples (seed 1034). An order told a writer when the whole volume ends, and the writer took that for the end of its own share. Where a longer dump on other hosts
had joined, it waited before a gap while the ring went by. Eight more failed because the checker counted only acknowledged copies, and a writer rightly counts one that was synced after it had hung up.
