# Triggers travel as rows

## The problem

The sequencer took 2.1 to 2.4 µs for a trigger, and a machine saturated at about 400 kHz. Its profile was flat. It made an object of 208 B for each trigger, came back to it five times after it had left the cache,
joined the shards' pieces in a slot, and moved a draft of 192 B through three queues.

## The options

| Option | Verdict |
|---|---|
| Number a porter's batch in place, with a bitmap of up to 1,024 accepted rows | Not built. Every reader must derive numbers and sequential modules from the rows before. A row that waits pins the whole batch, so sparse batches need copying, and every thread must then learn their new names. Under a backlog, 256 sessions would give batches of four. |
| **Copy the accepted rows into a dense batch of at most 64** | Chosen. The copy costs about 70 ns a row. A set of rows is one word, any sessions share a batch, the decisions' bytes go with their page, and a laggard pins 8 kB where it pinned 3.3. So nothing is ever compacted. |
| A draft for each row that has gaps, and batches only for the others | Not built. A lost rack touches a quarter of all triggers. |

A draft is now some rows, the *uses* of packs that they have, and the gaps of each. Every rule of the record stage gives a set of rows, which is split off. A *fetch* is what one draft has asked of the shards, and is where their pieces are joined.
Rows that are done before the rest of their fetch are held until the next page is due. That costs them no time, and a fetch then reaches the log in about two parts, where it would in one for each report.

A new leader copies the ledger's unsaved rows into new batches, which end where a volume does.

## Figures

`bench-sequencing --array`, in ns of processor time for each trigger, twice in turn. The machine had a load average of 60 to 90 on 32 cores, and repeats differ by a fifth.
"After" also has [whole batches](whole-batches.md) and the scribe's thread.

| Load | Sequencer, 049bdfec | After | Shards, 049bdfec | After |
|---|---|---|---|---|
| 1 MHz, 4 clients | 1,535, 1,840 | 690, 868 | 2,914, 3,090 | 1,903, 2,171 |
| 1 MHz, 256 clients | 2,010, 2,146 | 1,067, 1,089 | 3,548, 3,556 | 2,545, 2,923 |
| 200 kHz, `--lose-hosts 20` | 3,253, 3,779 | 2,429, 2,687 | 8,793, 9,368 | 7,598, 7,106 |
| 200 kHz, `--late-spread 2` | 2,533, 3,073 | 1,580, 1,530 | 4,714, 5,561 | 4,031, 4,226 |
| 2 kHz | 19,453, 22,002 | 25,471, 33,556 | 42,512, 52,510 | 48,621, 64,016 |

**The target of 0.5 µs is missed on that machine.** At 2 kHz the sequencer takes 1 to 2% of a core more than before. The porters took a quarter more in those runs too, and we did not find why.

**Rows by themselves gain little.** With full batches, but with admission, claims, pages and answers still looping over the rows, the sequencer went from 1,806 to 1,704 ns at 500 kHz, and the shards from 3,075 to 3,741, in one run each.
Their worth is that the other two changes can work on them.

The size of a batch, at 1 MHz. Each figure is the sequencer's time over the porters' in the same run, which takes out some of the machine's noise.

| Rows | 4 clients | 256 clients |
|---|---|---|
| 16 | 1.81, 1.83 | 2.01, 1.97 |
| 32 | 1.33, 1.35 | 1.59, 1.48 |
| 64 | 1.16, 1.10 | 1.31, 1.34 |

By that slope, 256 rows would save another 12 to 15%, and a laggard would pin 30 kB. We did not build it.

## What stands in the way

With 256 clients, the sequencer's samples were these:

| Work | Share |
|---|---|
| Uses: taking them from reports, splitting them, sizing the page, freeing them and the reports | 26% |
| Admission's charges and refunds | 11% |
| Copying rows | 11% |
| Keys | 9% |
| The rest of judging | 6% |
| Recorded times | 5% |

A shard lists a row's uses when the row closes, so a fetch hears of one job several times. To report each job once, when it ends, should about halve the uses. Retries replace a job's list, so that needs care.

With a lost rack, interim records, narrowing and their exact counts take about a third. One turn of 80 to 100 ms is still there, as it was before.

## Wrong guesses

- **That joining equal uses on the sequencer would pay.** The search took 70 ns a row with 256 clients, and saved about 40. It was taken out.
- **That a row could be built on the stack and copied.** The copy waited for the stores before it, one of which was the key's. Built in place, numbering fell from 107 to about 55 ns.
- **That the simulator would meet batches.** Its decisions nearly always came alone. One seed in four now ends with a trial that sends volleys.
- **That a moved mutation was the same.** The old one for narrowing claims early also left the interim record out of the log. The faithful one survived, and needed a scenario of its own.
- **That a step's budgets carried over.** Triggers used to be released 256 at a time before the budget was looked at. With rows a step released just as many all-module triggers as it let ripen, so it never caught up, and commands waited for a whole burst.
  `test_commands_are_answered_when_the_window_of_an_announced_burst_ends` failed three times in three. A release now counts a third, and it passed.
