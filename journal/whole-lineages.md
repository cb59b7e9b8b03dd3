# Readers get the whole lineage

**Problem.** A page lists 16 eras, and readers guessed about older ones ([820](bugs/820-a-move-copies-another-historys-run.md), [821](bugs/821-given-up-records-return-after-16-starts.md)).
Dropping the guess alone would hide every run that is 16 starts old, so each reader needs a source for the rest.

| Option | Verdict |
|---|---|
| List all eras in each page | Not tried. Every page would grow with every start, for ever. |
| Store the lineage in new manifests | The first plan. It does nothing for volumes that exist, and their pages already have it: the last page of the oldest known era lists 15 more. So readers without a cluster read those pages. |
| The leader sends what the hosts' notes have | Chosen, and no message changes, since the head's list only gets longer. It was not enough, though. |

The wrong guess was that a leader always has the whole lineage. Reading the code showed two ways in which it does not:

- A trigger node reads the notes once. On new hosts there are none yet, so a standby that takes over may know only a page's eras.
- Releases before 0.2.0 kept 16 eras everywhere. A cluster that had started more often before its upgrade has the older ones only in old pages.

So a leader whose lineage is not whole asks the storage nodes for their stamps' lineages, and walks back through the log, on the nodes or in the archive. Stamps and notes then keep what it found.
If those pages are on tape, it tries again every 10 s. Until then the oldest runs read only with `--archive`, and nothing is guessed.
