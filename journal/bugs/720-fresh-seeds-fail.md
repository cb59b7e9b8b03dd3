# About one fresh seed in a thousand fails

Status: open

The 2,000 seeds of the tests pass on bbfbdc4f. Of 1,911 others, two fail, and neither is diagnosed. `simulate SEED --trace` replays them, and no test runs them.

| Seed | Failure |
|---|---|
| 2542 | The checker says that repair leaves a blob in one rack, although it names two |
| 3119 | The log is not freed |

Two changes that were not kept, for [500](500-step-before-first-keep.md) and [642](642-a-leader-with-a-halted-porter-keeps-the-lead.md), altered the course of every seed, and five seeds failed with them.
Two of those never freed the log, and three had a listed gap that the checker could not excuse. They may be bugs of the product, and not of those changes.
