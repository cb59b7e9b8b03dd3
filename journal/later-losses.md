# Telling of a loss that came after `saved`

**The problem.** A record's entry says how it was saved, and never changes. Each answer that came from entries alone had been taught about later losses by itself, or not at all: `list` in bugs 950 and 1382, and retries in 1083. Three bugs were left, [1381](bugs/1381-some-answers-miss-a-later-loss.md), [1453](bugs/1453-list-forgets-a-loss-after-a-release.md) and [1455](bugs/1455-list-misses-a-loss-in-a-large-dump.md), and they had one root: nothing that every reader gets said which records to doubt.

## Who knows

| The samples | Known by | Reaches a reader as |
|---|---|---|
| Are on the storage nodes | The monitor's audit, which tells the trigger nodes | `Head::suspects`, in at most 256 ranges |
| Have left for an archive or for exports | The report or the command that let them go | `VolumeLog::damaged`, in every page's state |
| Are read from an archive alone, or left a log of format 5 | The volumes' manifests | The same, once they are read |

`later_losses_of` makes a run's **suspects** of these. A `CheckedScan` opens the packs of suspects, and lists what is gone as gaps. So a wide set costs time and never a wrong answer. `read_records`, the followers, Python and the page's search all go through it. Whoever must see a record as it was saved, such as the writer of an index, says `as_saved`.

## Options

| Option | Verdict |
|---|---|
| Each reader asks the monitor, as `list` did | 0.75 s for each call while the monitor is silent, and its alarm names no records, so every index of every run is read. **Kept only for format 5,** once in 10 s. |
| The head names the suspects | **Chosen.** Every reader asks for a head anyway, so a sound cluster pays one byte. |
| Coarsen the set for each head by its widest holes | Sorts up to millions of ranges on the sequencer. Joining every so many neighbours costs 256 steps. |
| The audit names all dumps of a volume that has lost a blob | A lost twin costs no dump anything, and a retry would have heard `complete: false`. It goes through the dump's manifests instead, and reads no index. |
| Log every damaged number | Every page repeats the state. It keeps 64 exact ranges for a volume and 256 in all. |

## What is left

- Beyond those bounds the log knows only rough ranges. Where the packs are at hand they decide. For a released run the reading ends in an error that names the record, and a retry of a record that has left hears `unknown`.
- Nothing at hand tells which samples of a released record were lost, so all of its window is listed.
- A log of format 5 has no room for any of this. There a release still forgets, and a retry of an archived record still hears `complete`.
- A loss that no monitor has found yet is known only to those who read the samples.
- `export --incomplete` goes by the entries, so that a repeated export selects the same records.
- Python's `records(follow=True)` keeps the suspects that it began with. `follow_records` renews them.

Nothing here was timed.
