# A few fresh seeds fail

Status: open

Nearly every change to the product alters the course of every seed. So a fault that one seed in a thousand shows fails most changes' tests, whatever they change.

Of 1,911 fresh seeds, two failed on 25d54eaa. About 6,000 more, and the usual 2,000, were run on 1347242f, and six failed.

| Seeds | Failure | Verdict |
|---|---|---|
| 2542 of the first; 522 and 3102 of the second | Repair leaves a blob in one rack | For 2542 the checker was wrong. A node had synced the pack just before its power failed, and so never acknowledged it. Repair rightly counted that copy. The checker now looks at the disks, and that seed passes. The other two were not traced. |
| 3119; 4450 and 7939 | The log is not freed | By reading, [bug 809](809-a-released-runs-lost-page-keeps-the-log-unseen.md). They cannot be replayed with its fix. |
| 5625 of the second | A new leader claims more of a module than its hold can keep | Probably [bug 991](991-a-standby-remembers-a-lost-page.md), which a later seed showed. |

Two changes that were not kept, for [500](500-step-before-first-keep.md) and [642](642-a-leader-with-a-halted-porter-keeps-the-lead.md), also had three seeds fail with a listed gap that the checker could not excuse.
They may be bugs of the product, and not of those changes.

No test runs these, since a seed's number means nothing on another commit.
