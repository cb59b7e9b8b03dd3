# Excuses that end with their faults

The [second audit](second-audit-of-changed-tests.md) found that the simulator's checkers passed too much. One such excuse had hidden bug 550.
The rule now is that an excuse names a fault that could have caused that very gap or refusal, and ends with it.

## The verdicts

| Excuse | Now | What still passes |
|---|---|---|
| An ordinary trigger's `busy` always passed. | It needs the cause that its words name. A full hold: its window and the unsaved ones, counted from what clients sent and heard, exceed the common part. A backlog: a trigger waited over a quarter of its share of `max_wait_s`, or the log stood still for a quarter of it during a fault. Storage: a quota, or trouble with a storage node then. A flood: 256 open decisions. Other words never pass. | Under a quota, any refusal for room. Trouble with one storage node, though two others have room. A trigger that waits only for a silent node counts as backlog. A module stays "going down" once a scenario has said so. |
| A dump's `busy` always passed. | It was narrowed before. A small disk no longer counts once it has room again. | The first two of those |
| A dump's `too_large` passed for good after a full or small disk. | That ends 2 s after the fault, or after the silence in which the leader could not hear of its end. | Any, under a quota |
| One clock jump widened `too_late` and `invalid` for good, by up to hours. | Only a readout or trigger host's clock counts: a lead for `too_late`, and a lag for `invalid`. It ends like the last. | 0.1 s remains, which is how well a leader measures a clock. The clock need not be of the decision's own modules. |
| Trouble with any storage node excused a dump's `overwritten` on every host. | It was narrowed before, to times in which all storage nodes had trouble. But any cut path counted, even one to a builder. Now a cut counts only between that writer and that disk, or if it can have kept the order from the writer. | A slow disk, or one that fails only reads, counts as unsound. |
| Any lost disk excused every earlier gap of a dump, and switched off the check that synced samples stay. | Both need that the disk had the only copy of a blob of that link's writer, or that such a blob was unacknowledged. | It goes by writer, not by sample. The ledger already objects to a gap whose samples a manifest on a disk still names. |
| A retry may be `unknown` if the log's list of damaged records says that it does not know. | Not changed. The checker should count over 64 records with lost packs itself. | As before |
| After a salvage, a node could delete its only copy of any page that the archive has. | Some commit must once have freed that very page. No made-up case shows this one. | |
| The same, if the node had the page in two files when its disk was changed under it. | It stays. The node cannot know, unless it reads the second file before it deletes the first. | As before |
| The page that lists the archived runs may be freed if no disk has it. | It stays. Nobody can restate a page that is gone, and it is about that very page. | As before |
| The operator took any choice that `salvage` asked for after pages had rotted. | The disks must show two folders that lost such pages, and are behind the stamp of a third. | |

The made-up cases are in `excuses_test.cpp` and `refusal_excuses_test.cpp`.

For `busy`, the simpler rule "some fault was on" was passed over, since in a random trial one nearly always is. So was asking the leader for its backlog, which is the product's own word.

## Limits that shrink

A simulated cluster is too small to reach most of the product's bounds. Eight of them are now a `Limit`, and one seed in seven shrinks about half of those to under eight.
A field in the configuration would have had to be handed to each place, and would have looked like a setting. A `Limit` costs the product a test of one pointer. That was not timed.
Only bounds beyond which the work goes on in another way are shrunk. Those of formats and of admission are not, since the checkers and other nodes rely on their values.

## What it found

No bug of the product. Of seeds 251 to 1,250 one failed, 849, which fails without these changes too: the packs of a dump that a salvage gave up stay on the disks.
A leader that is made to refuse at half of its hold is caught by seed 5.
