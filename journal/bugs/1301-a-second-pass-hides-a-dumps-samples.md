# A gap in a second pass hides a dump's samples of the first

Status: fixed

**Found by** a model that wrote none of the code, while it traced a seed of [bug 720](720-fresh-seeds-fail.md).

**How it showed.** A readout host rebooted during a dump, and its clock went back, so its links came by the same times again. A link missed some of those before the writer had found its earlier manifests.
The record listed them as `link_gap`, and readers left them out, though a pack of the first pass had them. The record would be incomplete in any case (R2).

**Cause.** While it searches, the writer stores all times that the new rings have used, with their gaps. A record's gaps were those of all its manifests together.
If the second pass had covered all that the first had, the first was not even joined to the chain, and the search was not awaited.

**Fix.** The manifests stay as they are, and the list for the record changes.

- A pack has its stretch but for the gaps in its own manifest and in those that this names. Those samples are taken out of other writers' gaps. A window that had a gap keeps one sample as a mark, so no record becomes complete.
- A head of earlier rings is joined even if these rings have covered its times.
- A node that does not know its earlier manifests reports no gap until its search has ended.

**Other options,** on paper.

| Option | Why not |
|---|---|
| Put the gaps off until the search ends, which was the first idea | The standing orders have 8 KB, and the claims 64 ranges for a link, so a lossy link would fill both at once. The slices would have to be packed again round each gap. |
| Name a pack once for each part between its gaps | Archivers would get the same blob several times. |
| Drop the second pass's gaps from the manifests when the first is joined | If the first's pack were then lost, the mended chain would cover samples that are in neither a pack nor a gap. |

**Cost.** A dump that was open at a reboot and has a gap on that host now waits for every storage node's word, even if the new rings have had its whole window. Where one writer's gaps overlap another's manifests in time, those are read once more. Both passes are stored.

**Tests.** `Dump.KeepsWhatTheFirstPassHadAndTheSecondMissed`, which was expected to fail, `Dump.ListsWhatBothPassesMissed` and `Dump.AwaitsTheFirstPassIfTheSecondHasCoveredAllWithAGap`. Four mutations.

What remains is [bug 1360](1360-a-cut-list-of-gaps-hides-the-first-pass.md).
