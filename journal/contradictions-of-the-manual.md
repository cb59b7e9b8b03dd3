# Where the manual of 2f0afab contradicted itself

Models that wrote none of the code listed 44 places where the manual of 2f0afab disagreed with itself or with the crew's requirements. Another model settled each against 2caa70ae.
Where the stronger statement was right and the program fell short, that is a bug, and the numbers are those in [bugs](bugs). [An earlier list](the-manual-and-the-brief.md) is of 2fe2898.

**Shown** means that the case was run on real processes for this verdict. **Read** means that the verdict rests on the code and the journal.

## The program still falls short

| Id | The two statements | Verdict | Basis |
|---|---|---|---|
| C109 | Run numbers do not repeat after a restore, but do on new hosts | Open, [1400](bugs/1400-archived-run-numbers-are-used-again.md), where the archive could tell. With no archive and no note, no design can. The manual had dropped the case, and now says to bring the notes along. | Shown |
| C6 | A lossy leader costs 2 s, or 3.5 s | 2 s is the promise, and the table says so again. The rest is 101. | Read |
| C12 | `unknown` is for a lost part of the log, but comes for more times | The catalog has bounded ranges, so a lost page's times are known only roughly, 113. Cases with nothing lost are 1243 and 1244. | Read |
| C107 | A volume is whole with its name, with its manifest, or once it is logged | The first two now come together, 805. The third is 806. | Read |

## The program was mended

All of these were only read. Each bug has its test.

| Id | The two statements | Verdict |
|---|---|---|
| C3 | Only verified copies free a record, but what returned after an accepted loss was deleted | 810, 903 and 1043. A loss that 2f0afab accepted is 1241. |
| C4 | A running readout node keeps its samples, but was given up after the buffer's length | 910. A write-off is left, where waiting would cost other data. |
| C105, C106 | A failed host costs nothing, but stopped the freeing, which needed a third node | 842 |
| C110 | A start hides nothing that a host has heard of, but a loss could go unseen | 231: a third host has each commit before it is told. Two hosts alone are 1080. |
| C115 | Copies lie in two racks, but in one after 1.5 s | 931 |

## No design keeps the stronger statement

These were only read, and stand under Limits or among the faults in [Promises](../docs/promises.md).

| Id | The two statements | Why |
|---|---|---|
| C1, C100 | Each trigger has one record, but none after a salvage | A lost page may have given it one, 45. |
| C2, C102 | A saved record never disappears, but does with two disks or a move | No copy is left. A move is now told of, 932. A record whose pack is lost after its commit had its two copies, and `saved` then calls it incomplete. |
| C13 | A link that is wrong with its host is believed, or is listed as missing | Both are true, on either side of the longest lag and of the buffer. A small error gives a right board's packets. |
| C101 | A record never disappears, but is released or moved to tape | Each is an operator's order, after two verified copies. |

## Only the manual was wrong or short

| Id | The two statements | What is true | Basis |
|---|---|---|---|
| C124 | `down` stops the run, or leaves it open | Only a leader can stop it. With the trigger nodes frozen, `down` on a host with no claims exited with 0 and warned, and the run went on. To fail there would fail the last hosts of every shutdown. | Shown |
| C16 | Calls fail without a leader, but standbys serve reads | `list` failed after 30 s without a leader, and after 2 s with no node. `status` and `history` answered. Reading needs no leader only before a salvage. | Shown |
| C126, C15 | `hold_s` is the longest window, but dumps are longer; their own limit was unclear | With a hold of 5 s, a window of 6 s was `too_large`, and as a dump it was saved. One that began 3,700 s ago was `too_large`. What is older than the buffer is a gap. | Shown |
| C113 | The limit of 1,000 runs holds on two nodes, but retiring the third lifts it | No conflict: it holds only while three or more are in service (`check_reserved`). The manual had dropped the limit. | Read |
| C119 | Critical means a loss, but `records_incomplete` is a warning and `other_history` is critical | The definitions were too narrow. Gaps and silence can be the trigger program's doing or an operator's, and `other_history` means that saved records are at stake. No severity changed. | Read |
| C11 | A stall is `busy` after twice `max_wait_s`, or after two shorter waits | After twice `max_wait_s`, or `buffer_s` if that is less (`Reprieve`). | Read |
| C14 | A link must be within 100 ms, but may lag by 11 s | 100 ms bounds only the lead. | Read |
| C122 | All ports are on loopback, but `listen = "any"` is not | That key opens the UDP ports on any host. It is the operator's order. | Read |
| C8 | A link is kept if its host's clock is set, but dropped if it is then 100 ms ahead | It must be ahead of the clock as it ran before, too (`LinkClock::limit`). | Read |
| C10 | A slow host delays only its modules, or its whole group | Its groups. They are just its modules, unless there would be over 32, or their hosts mostly overlap. A silent host holds up only its modules. | Read |
| C5 | `run stop` waits for every trigger, but not for a dump's second copy | It waits for a dump's first copy. | Read |
| C111 | A salvage skips runs and keeps exclusions, but not with `--empty` | `--empty` begins at run 1 with none. | Read |
| C116 | `status` works without the monitor, but lacks alarms | It lacks `data_lost` and the trends. The guide says so where it offers the command. | Read |
| C117, C118 | Any node may be killed and `down` is forbidden, but alarms say the opposite | A killed node comes back on its disk, and one that is left off does not. Only a reboot or `down --force` costs samples. | Read |
| C120 | A leader needs two nodes, or all | All after a cold start, also one that follows `down`. | Read |
| C123 | Only the owner changes a cluster, but anybody with the credentials may | The owner starts, stops and configures. The credentials allow the rest. | Read |
| C7, C9, C103, C104, C108, C112, C114, C121, C125, C127 | One place left out a condition that another gave | The rewritten manual already had each condition in place. | Read |

## The table of limits

Four of its rows were open bugs, and are now only among the known issues: 112, 240, 281 and [1401](bugs/1401-a-waiting-dump-keeps-half-of-the-disks.md), which had no file. So is the part of another that is 271.
