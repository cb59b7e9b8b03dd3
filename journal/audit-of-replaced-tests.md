# An audit of the tests that were replaced since bae1f6b

## The problem

The links' count and the witnesses removed rules that many fault tests checked, and the settled limits ended most expected failures. A replaced test must be as strict
as the old one, unless the design removed its rule. A model that wrote none of the changes compared them, from `git diff bae1f6b` and not from the authors' lists.

## What was compared

| Kind | Old ones that changed, moved or went | How |
|---|---|---|
| Cluster tests | 178 functions; 78 files were deleted | Old and new text side by side, with their helpers |
| Unit tests and scenarios | 107 of 1,036 names went; others changed in place | The same. Most tested the links' guesses, and random stories with an exact oracle replace them. |
| Mutations | Of 210, 14 went and 15 changed | Entry by entry. Each that went lost its code with the design, or has a successor. None was run for this audit. |
| The simulator's excuses | Three were widened, and two narrowed | Against the manual |
| Models | None. `witnesses.pml` is new, and was not read. | |

No skip was added to a replaced test, and two old ones went. Apart from the finds below, each old fault is still played and judged at least as strictly, or has the design's new
expectation. The new tests were searched for empty assertions, except those of the archive's format, its readers and the tables.

## Finds, worst first

| | Find | State |
|---|---|---|
| 1 | **Wrong samples.** Two boards with one address, port, number, boot and count were mixed in one unbroken span, when one filled the other's lost packet. The old rule dropped both, and no new test had a loss. Shown on real processes. | Fixed. From the second contradiction within a second no two packets adjoin. `test_two_boards.py` has the contest `filling_in`. |
| 2 | Bug [121](bugs/121-cap-overflows-shallow-queues.md) was called fixed on a model alone. That model still lost replies in four of eight cases, in one more than before, and no test played it. | Open again, and an expected failure pins that case |
| 3 | After two seeds failed, the simulator excused a gap of any length under a slow clock. It had been one frame. Neither that excuse nor the new one for recorded times had a test. | Two frames at most, and both are tested |
| 4 | No test still killed a writer of frames with holes beside a racing reader | Fixed. `hole_race_test.cpp` |
| 5 | Edited files: no new readout or storage host beside an accepted trigger, no server that starts between two data hosts, no changed address, and one trigger in place of a stream | Fixed. `test_edits_on_many_hosts.py` plays all four |
| 6 | The test of limit 240 never gave the record room, so nothing showed that it keeps its samples | A second test releases an earlier run, and checks them |
| 7 | The check that a late witness's node deletes nothing was empty if the node had no pack | Fix written, and not on main at the audit's end. It must have one |
| 8 | A salvage under a leader left the ledger's excuse for a lost tail switched on | Fix written, and not on main at the audit's end. Only a salvage that skips numbers does |
| 9 | A failed `reinstate` was tried again. A lost disk without notes, and a slow release across a salvage, were not played. A check of the restored run had gone. | All four are restored |
| 10 | The test of limit 112 asserted nothing about a refusal | It requires `saved` |
| 11 | The board under a host that is set back no longer changed its port | Restored |

The test for find 6 twice failed to reach its fault: stopping the earlier run took as long as `link_wait_s`, after which no record waited for the stalled link. The first guess, that the record was too small, was wrong.

## What is weaker, and stays

- Two such boards can still be mixed before their second contradiction, and after it a record within one packet may have the other board's samples. The release dropped both after four packets.
- A slow clock may cost two frames in a row, and new rings behind another host one sample. Both are listed gaps. The manual's words for the second came with its excuse.
- The simulator excuses 0.2 s after a link's step if its host's clock was wrong too, which is the design's cost of a correction. That excuse has no test of its own.
- By the design, a boot that is up to 100 ms ahead is believed after 0.2 s. Before, a new sender that leapt ahead needed a second.
- By the design, a retired node no longer stands in for one of the last two, so saving waits until that one is replaced.
- The test of limit 281 frees the disk at once, so it shows the remedy and not the wait.

## Two excuses that were too wide

Both came after failed seeds, and a model that had not written them judged them too wide. Narrowed, they still pass all 2,000 seeds.

| Excuse | Was | Is |
|---|---|---|
| A node deletes its only copy of a page | Any page, for good, once its disk had changed behind its back | Only a page that it had in two files at that moment |
| A record is called incomplete while a folder has its pack | Whenever the log did not call the volume archived | Only after a salvage |
