# A few fresh seeds fail

Status: open

Nearly every change to the product alters the course of every seed. So a fault that one seed in a thousand shows fails most changes' tests, whatever they change.

## On 48989d60

Of 600 fresh seeds, two failed. Both lose two disks. Each passed with its fix.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 5000194 | A dump lists samples that are on a disk | [Bug 1362](1362-a-former-heads-twin-is-not-used.md) | In the product |
| 5000598 | An accepted trigger lacks a link as `overwritten` | Its interim record had ended the claims, and that page went with the two disks before a takeover. The checker excuses this, but had only been told of pages that were destroyed one by one. | It is told of these too, with the time of the loss. |

## On 72a98597

Nine of 11,174 fresh seeds failed, and then two of the usual 2,000 on 8f08ab5f. One showed a bug of the product. Each but 1689 was run again on its own commit with its fix, and passed.

| Seeds | Failure | Cause | Fix |
|---|---|---|---|
| 3000159 | A dump lists one sample as `link_gap` without cause | [Bug 1300](1300-a-dump-takes-its-own-manifest-for-an-earlier-pass.md) | In the product |
| 3001004; 1689 on 8f08ab5f | A dump lists samples that are on a disk | A cut had held up a manifest, and the simulated network delivered it after its host had lost its power. | A host without power sends nothing again. |
| 3001189, 3009339 | A node deletes a pack that is not archived | It had the pack in two files. In 3001189 it deleted one whose first sync had failed. | The checker asks for another synced and intact copy on that disk. |
| 3003149, 3006679 | A dump's blob is committed with one copy | The second was synced, but not acknowledged. | The checker looks for its name and its bytes on the disks. |
| 3011424 | Retries are not answered in 60 s | The seed had shrunk the number of decisions that one search of the log takes. Its 875 retries were answered steadily, at 7 to 17 a second. | Each further search that the shrunk limit forces adds 150 ms to the wait. |
| 3007724 | A dump's `overwritten` after a power cut reaches too far | A new leader committed its first page after 5 ms, and its orders arrived after 10 ms. The checker took the page as proof of the orders. | A new leader has 0.1 s to order dumps. |
| 3000399 | Nothing is saved any more | One of two storage nodes had its disk rolled back while it ran, to segments without a stamp. It refused them (S5), and its alarm asked for a restart. | In that case the simulated operator restarts it. |
| 1584 on 8f08ab5f | A dump lists 63 samples that one of its packs has | A link with a slow clock had missed them. After a reboot it came by those times again, and the second pass was stored too. The gap is true of the first. | The checker passes over a `link_gap` that another writer stored before the pack. |

The opposite of 1584, where the second pass's gap hides samples of the first, is [bug 1301](1301-a-second-pass-hides-a-dumps-samples.md). The checker does not excuse that.

**Wrong guesses.** That 3011424 was a hang. That the node in 3001189 had acknowledged a copy whose write had failed.

A message that is still on its way when its host loses power, and only then meets a cut, is still sent again. No seed has shown that.

## Earlier

Of 1,911 fresh seeds, two failed on 25d54eaa. About 6,000 more, and the usual 2,000, were run on 1347242f, and six failed.

| Seeds | Failure | Verdict |
|---|---|---|
| 2542 of the first; 522 and 3102 of the second | Repair leaves a blob in one rack | For 2542 the checker was wrong. A node had synced the pack just before its power failed, and so never acknowledged it. Repair rightly counted that copy. The checker now looks at the disks, and that seed passes. The other two were not traced. |
| 3119; 4450 and 7939 | The log is not freed | By reading, [bug 809](809-a-released-runs-lost-page-keeps-the-log-unseen.md). They cannot be replayed with its fix. |
| 5625 of the second | A new leader claims more of a module than its hold can keep | Probably [bug 991](991-a-standby-remembers-a-lost-page.md), which a later seed showed. |

Two changes that were not kept, for [500](500-step-before-first-keep.md) and [642](642-a-leader-with-a-halted-porter-keeps-the-lead.md), also had three seeds fail with a listed gap that the checker could not excuse.
They may be bugs of the product, and not of those changes.

No test runs these, since a seed's number means nothing on another commit.
