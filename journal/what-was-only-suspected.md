# What was only suspected

Models that wrote none of the code listed each weakness that the journal, the manual and the tests of 2f0afab admitted, or that its code suggested. Those that testers then showed have their files in [bugs](bugs).
This is the verdict on the others, and on the parts that no tester showed, at 783b2bd8. Those on memory, restores, the archive's reports and the excuses for clocks are of 2caa70ae. Numbers are those of bugs.

**Shown** means that the case was run for this verdict or for its fix. **Read** means that the verdict rests on the code and the journal alone.

## Real, with no file of its own

| Case | Verdict | Basis |
|---|---|---|
| A run reaches 2^40 - 1 triggers | Further ones are refused. But the number after the last runs over into the run's bits, and the last volume's end then means "not cut". The suspected crash was not traced. It takes 636 days at 20 kHz without a roll. | Read |
| A bit flips in memory while a single host writes both copies | With both writes held up, one bit was flipped in the builder's pack. The record was `saved` as complete, and `get` then called its samples lost. Without the flip it read. A second checksum after the sync would catch that, for one more pass over each byte, and was not tried. No design catches a flip in a ring, before any checksum, so faulty memory stays a limit. | Shown |
| An index or a file of pages that both archive folders lack is not made again | Both copies are gone, and that is reported. Making an index anew was not tried. | Read |
| After archiving to mixed pairs of folders, a damaged pack is not mended | No fix is recorded. Readers use the good copy. | Read |
| `runs --archive` says "archived" beside "not whole" | Still so for a run with only a draft, a renamed volume, or one without its manifest. The word says where the samples belong. The counts are unknown, the cause is named, and it exits with 1. | Shown |
| A volume that lacks a copy is named as missing from folders that never had it | Still so after a change of folders in a run, 460. The fault that it reports is real. | Read |
| A fifth loss in a frame drops samples | Still so, as the link protocol says, and they are a listed gap. It bounds a message's gaps, and takes packets of under 8 samples with under 32 channels. An earlier verdict here called it stale, wrongly. | Read |
| A new fault within three polls of the last is called `recovering` | Still so, for up to 15 s. `slow_host` can outlast its fault by 32 s, as the manual says. | Read |
| A disk image counts as a storage disk of its own | Not examined again | Read |

## Open

| Case | Bug | Basis |
|---|---|---|
| A slow storage node costs an accepted dump its samples | [1320](bugs/1320-a-dump-stays-on-a-slow-node.md), new | Shown |
| Idle connections at etcd's own ports | [1321](bugs/1321-idle-connections-shut-etcd.md), new | Shown |
| A backup that is restored on new hosts uses run numbers again | [1400](bugs/1400-archived-run-numbers-are-used-again.md), new. Without an archive or a note, nothing can tell. | Shown |
| The leader's loops without a budget | 106 | Read |
| Healthy triggers wait when a lost rack is given up | 511 | Read |
| Three seeds failed, and may pass only because they now draw other faults | Of the kind of 720. Two have likely causes, and 700326 has none. | Read |

## Fixed or stale

| Case | Verdict | Basis |
|---|---|---|
| What `submit` refuses is not counted | Fixed, 641 | Shown |
| With every link excluded the alarm is only a warning | Stale: it is critical | Read |
| Two shares of one file server pass for two disks | Fixed for one name of the server, 1261 | Shown, on a made-up mount table |
| A hole in a log of version 1 lets in a deposed leader's pages | Fixed, 31 | Read |
| A destroyed history begins anew in silence, joins alarms, or misnames a restart of etcd | Stale: each has its own entry or words | Read |
| Other wrong causes in alarms and `explain` | Stale, or fixed by 610 and 974 | Read |
| A dump is `draining` at 66% written | Stale: the phase follows the bytes | Read |
| A whole host of a trial restore hides pages that nobody had noted | Not reproduced. The trial's folder and bookmark replaced one node's, and no stamp or note told of the last three records. The start waited, since the two other nodes had pages that the trial lacks. By reading, a commit that was told of is on two other nodes or in a third host's note since 231, but for 1080. The model was not run again. | Shown |
| `up` blames another history for root's files | Stale: it names the unreadable files | Read |
| `verify` aborted once | Closed, 99. The likely cause is gone, but the abort was never provoked. | Read |
| A new leader gives up triggers that were called `accepted` | Stale: it takes all inherited ones for promised, 910 | Read |
| A replaced storage node gets few packs | Not reproduced: after a wipe, three nodes shared within 3%. No whole machine was replaced. | Shown |
| A test of the room for doubts failed 1 run in 60 | Fixed, 491. It has since passed 150 runs. | Shown |
| A warning at a normal start | Fixed, 721, if that was its cause | Shown |
| A scenario of retries waits in vain | Fixed, 510. It may only have become rarer. | Shown |
| A full readout host refuses a whole dump | Fixed, 623 | Read |

## Cannot be fixed, or is meant

| Case | Why | Basis |
|---|---|---|
| Two folders share a disk behind a hypervisor or a RAID controller | The host is told nothing of it. | Read |
| Every disk, bookmark and note goes back together | No evidence is left. | Read |
| All pages of 256 leaders in a row are lost | No bounded list can place the earlier ones, 367. | Read |
| A run of version 1 has lost its start | Its settings were nowhere else. | Read |
| A board's time is wrong from its boot, or with its count or host | Its packets equal a right board's. | Read |
| A link's clock steps away, leaps twice, or comes by a time again | Either the count or the time may be wrong, so the samples are a listed gap. | Read |
| Live time across a reboot of all hosts, or just before a leader's death | Nothing measured it, 364 and 366. A leader that is cut off only from its clients was not tried. | Read |
| A renamed volume is called missing | Volumes are found by name. Readers fail, and say which they lack. It still reads if `--archive` names it. | Shown |
| An empty run folder counts as the archive's latest run | It is meant, so that nobody gets an earlier run in its place. | Shown |
| Triggers or a dump wait for a node that no builder reaches, or for a dead host | It may have the only copy. Only `exclude` or `retire` says otherwise. Dropped large packets are fixed, 911 and 916. | Read |
| A silent readout node's modules become `busy` | It could keep no more, 82. | Read |
| A client that no standby can relay waits | It has no path. That costs only time. | Read |
| One hung read takes a storage node out, and a search waits 30 s for a refused folder | The first is one failed disk, 119. The second may have the only copy, 338. | Read |
| After a salvage across a lost page, unsaved triggers get no record | That page may have given them one, 45. | Read |
| Retries end in `unknown` near a hole, or after a salvage under a fast clock | The answer was in the lost pages, 113 and 339. | Read |
| A restore of one folder is brought up to date, releases included | It looks just like a disk that went back. Two folders are noticed, 1084. | Read |
| A lost disk turns up after a salvage | Only a person can choose between two histories. | Read |
| Two storage disks are lost before repair, or the last archive copy is damaged | No copy is left. | Read |
| A readout host loses power, packets are lost, or a decision comes after the buffer | The samples no longer exist. | Read |
| Nothing is saved without two etcd members and two storage hosts | To go on would risk two leaders, or one copy. | Read |
| Hot modules fill a port, and a paused run refuses a dump | These are true refusals. The hot region was not measured again. | Read |

Authenticating links' packets, encrypting the connections and the web page, cancelling a dump and reading its finished parts would be new features. None was built.

## Not explained

| Case | State | Basis |
|---|---|---|
| A stall of etcd beside a flood refused 11 decisions of a modest client | It was seen once in five, and not tried again. | Read |
| The memory of the leader and of etcd under faults | etcd's growth is bounded, 104. The soak can still say "has grown" of a standby. | Read |
| Single long waits, a `busy` and lost packets in tests on a crowded machine | No cause was found. See [reliable tests](reliable-tests.md). | Read |

## The tests

These were only read, unless they give a count of seeds. [Excuses](excuses-that-end-with-their-faults.md) and [mutations](what-counts-as-catching-a-mutation.md) have the details.

| Case | Verdict |
|---|---|
| Any storage trouble, or any lost disk, excuses a dump's gaps | Fixed: it must concern that writer. |
| One cut path, or dropped large packets, excuse an accepted trigger's gaps | Fixed: that takes an exclusion or a write-off. |
| A takeover excuses a dump that ends early | Fixed. A clock that was wrong before the dump still does, but none of the seeds 1 to 600 needed that. |
| `busy` always passes, and other refusals pass for good after a fault | Fixed, but for refusals under a quota |
| The checker takes the log's word for too many damaged records | Fixed: it counts them too. |
| A needless refusal of `salvage` passes | Fixed: the disks must show the need. |
| One volume's loss excuses all packs that stay | Fixed. Runs that the log lacks are still left out, 492. |
| A node may delete its only copy of a page | Narrowed after a salvage. The two other excuses stay, with reasons. |
| A wrong clock beside a second fault excuses any gap nearby | Still so. Each gap of the seeds 1 to 600 was judged again without that excuse, on 8179f5d5, and two seeds needed it. Judging by their faults, neither is a bug. In 102 a host booted with its clock ahead, so its links never had those times. In 478 a host came by its times again after a reboot, and its records have the mark of a second pass. The manual promises nothing for such a pair, and the page on testing now names the excuse. |
| A slow clock excuses two frames, new rings one sample, and a link's step 0.2 s more | Still so, and each follows from the design. None of those seeds needed the second frame, that sample or the 0.2 s, so they hide nothing there. The scenarios were not counted. Two like boards were fixed by 926 and 1061. |
| No scenario catches a record with a lost pack that is called complete | Not checked |
| The simulator has a stand-in for the archiver's work on files | Still so |
| Tests assert a loss that was renamed a limit | Stale: 112, 240, 271 and 281 are open with expected failures, and 311 is fixed. |
| Open bugs leave the suite green, or have no test | 121 and 469 are fixed, and 492 has a test. That of 101 may still pass or fail. |
| The tests of upgrades are skipped | Fixed: they build the last release. Other skips still pass, and the soak is not in CI. |
| Time limits grow by the machine's longest stall, whenever that was | Still so |
| The soak takes `link_gap` for `overwritten`, and the takeover model lacks repair | Still so. Nor does the simulator's hung disk show 572. |
| No mutation takes out a hold's exact count | Still so |
| No test forces 99, 141, 167, or the rest of 106, 272 and 349 | Still so. Two salvages at once, a page's bounds and the sync of the credentials were not checked. |
| Dumps and the archive were never tried at real size, nor the sharded leader beside them | Testers have since tried many of those faults on small clusters. Real sizes remain untried. |
| The mutation check dies of an exception, hangs, or counts any crash as a catch | Fixed |
| It has no control for seeds, uses another build, or can test an unchanged program | Fixed |
| Any failing test counts as the catcher | Fixed: each is named. Nobody has judged whether each is the test that is meant. |
| Some rules have no mutation | Fixed: the lint requires one for each. `src/export` and `src/launch` still have none. |
