# Readers count triggers, not pages

**Problem.** Followers and exports took all behind their cursor for delivered. That silently lost records in bugs [880](bugs/880-a-follower-skips-archived-runs.md), [881](bugs/881-a-follower-skips-a-dump-or-a-restored-run.md) and [882](bugs/882-a-resumed-export-skips-records.md).

**Choice.** A run's triggers are numbered without holes. Before a follower leaves a run, or an export calls itself finished, `account_for_the_rest` looks up every number that was not given.
Each is saved, awaited, rejected, lost or unexplained, and it asserts the sum. An unexplained number is an error for the user, and no crash. With a filter, a number that the scan does not return counts as rejected.
A follower has one `SavingOrder` for each run, and merges them by page.

| Considered, and not built | Why not |
|---|---|
| Call other runs' pages a hole, and keep one cursor | It would warn of records that are there, and not mend dumps or restores. |
| Follow run after run, by number | A slow record or a dump would hold up all later ones. |
| Open all runs at once | Thousands may be left, and two histories' page numbers do not compare. A run joins the merge when an earlier one's page shows that it has started, or those have all ended. |
| Resume an export after its last file | It mends the bug, but not the exports that already have gaps. |

Searches keep no cursor, and so do not use the account. They read each run with a `RecordScan`, and leave a run out only on the word of a catalog or a manifest.

**A wrong guess.** The random test first waited in vain for the log to be freed, which looked like a bug. Its buffer was 120 s, and pages stay for as long as a retry may come.
