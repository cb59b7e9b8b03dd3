# Operators say what they mean

## The problem

A cold start guessed whether folders had been lost, restored or emptied on purpose. It held an election among the folders, a second one among the
bookmarks, and looked for signs of a `down`. Bugs 012 to 016, 115, 145, 199, 225, 296, 321, 336 and 353 were each a case that the guess got wrong,
and most fixes added a case. Four stayed open, and [356](bugs/356-two-old-hosts-outvote-the-third.md) showed why: two hosts that have gone back look
byte for byte like two that have gone on. No rule can tell them apart. Only the operator knows.

A fifth fault was new. After one start as root, the user's nodes could not read the newest files, `salvage` took that for a loss, and all 20 saved
records were given up with every file intact.

## The rule

Every committed place that a folder, a bookmark or a host's note names is a witness. The log must explain each: it lies on the way to the newest page,
or to a head that an operator has given up. One that is not explained stops a start, or raises `other_history` under a leader. Nothing is counted.

## Options, weighed on paper

**What a salvage gives up.**

| Option | Why or why not |
|---|---|
| A generation number | One backup that is restored twice gives two histories the same number, and a trial restore outranks the live cluster. |
| The rest of an era | A lost disk that turns up later would need no second word. But a trial restore that was salvaged would then explain all that the live cluster did afterwards, and win if its folders were carried back. |
| **Each head, as far as it was heard** | Chosen. The cost is that second word, which is given under a running leader. |

**Where all eras are kept.** A page lists 16, and older stamps were looked up in old pages, which an archive will free.

| Option | Why or why not |
|---|---|
| All in each page | 17 bytes for each start of the cluster, in up to 140 pages a second. |
| One blob that each page names | The first plan. It needs a fourth kind of blob with a page's copies, a write before each opening page, an exception in the freeing of pages, and an answer for its own loss. |
| **In the stamps, bookmarks and notes** | Chosen. Those are never freed, and there is one on every host. An era's random identity fixes all before it, so any lineage that shares the page's first era completes it. If every copy of the past is lost, an old witness is unexplained, which asks and loses nothing. |

**Who keeps the note.** The supervisor has no port, and does not run under systemd's units for single nodes. One fixed node leaves its host deaf while it is dead or
retired. So any node answers for its host, with no state of its own: it locks the file, reads it, and replaces it. Trigger nodes use the connections that they have to
builders and storage nodes, and dial only hosts with neither. A leader offers its state once a second, and at once if anything but the place has changed.

**Run numbers after a restore** used to repeat. A restore is now a salvage, which skips them. Only `--empty` begins at 1.

## What stays of the old rules

- The count of nodes that may have lost pages. It is no vote: it bounds what nobody has heard of.
- The idle tail. Hosts that go down in turn add pages that change nothing, and their notes would otherwise ask for an operator after two lost disks.
- Two old folders of three ask even after a clean end, since the later history's releases would delete a restore that missed one.
- Folders of version 1 are proved by their log's pages, once, at the upgrade.

## What went wrong on the way

- **The model** (`tests/model/witnesses.pml`) broke the first design in two places before it was written down as code. Acknowledged pages were compared by rank, so one folder of a trial restore with a higher epoch
  hid the last second. And the side was chosen by the stamps alone, so a folder that had been given up won against emptied ones with pages and no stamp yet. A survey now tells the era of the newest page.
- **The wait for silent hosts** was first cut short in a trigger node that had seen a leader. The scenario `ALateLeaderOfAnOldEtcdClusterCannotOutrankTheLog` then lost a trigger to
  the 10 s, with a new trigger process beside storage nodes that had never stopped. The reason to cut it short is theirs: if at most one has restarted, another remembers each commit.
- **Two folders of a given-up history** beside one of the present, after a clean end, passed every rule, and the start then waited for two storage nodes for ever, with no salvage on offer.
  The random histories found it in 3 of their first 40 seeds. Too few folders are now a doubt.
- **A retired node that runs** was heard or not by a race, so a plan could say that no page is left while that node had them. A model that wrote none of the code found it on real processes.
  A search now waits for every storage node that it is connected to, as long as for a host.
- **A plain salvage after a restore that missed one folder** went on with that folder's later history, whose releases deleted what had been restored, and its plan listed nothing. The same tester found that,
  that a cluster which had been given up and was restored used its run numbers again, and that each of three `salvage` commands at once claimed success. Folders that have gone back beside one that has not are now a choice,
  heads that were given up count as a lost tail, and a leader says by which plan it took over. The first such choice went by the stamps alone, and seed 1037 met it after a power cut between two nodes' stamps. A folder is behind only if its pages are too.
- A node that could read no page used to keep silent, lest it be taken for the one lost disk and given up. That hid the cause for 35 s. It now answers, since nothing is given up beside its files.

## Size and cost

The cold start went from 1,257 lines to about 1,230, and `launch/retirement.cpp` lost 213. The notes and the late witnesses are about 660 new lines elsewhere, so `src` as a whole has grown.

A host syncs its note once a second while the log grows, and only reads it otherwise. That has not been measured apart.
A start with a silent host takes 10 s longer, and a salvage that may have lost pages waits until 10.25 s after the search began.

## What is left

- A loss that no host which answers has heard of: the last second before a power cut, if both of its disks then go back together with their bookmarks, or every host rolled back as a whole.
- A retired node can no longer stand in for one of the last two.
