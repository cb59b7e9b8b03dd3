# Trying the links' count

The [rule](links-carry-a-count.md) was tried by a model that wrote none of its code, on real processes.

## How the old tests were carried over

About 30 files each started a cluster for one story of one link, and judged one window of it, often with slack ("under 200 ms missing").
Several skipped or tried again when their sender was late, since the old rule went by arrival times.

| Option | Verdict |
|---|---|
| Give each file's sender the new fields | Keeps the slack, and a cluster for each story |
| Play them only in process | Misses the kernel's queue, the threads, restarts and the readout node |
| One schedule for many links, judged against the truth | Chosen. About 100 stories take 17 clusters. |

A story is a list of pieces with their true times. Its record must have exactly the true pieces that came within `reorder_s`. The same
list goes through a ring writer, so that path, which had one story, now has them all. To show that the judge has teeth, a link that was
delayed by 64 ms from its start was stepped ahead by as much. That is a stated limit, and the judge failed it for wrong samples.

## What was found

| Find | How | Now |
|---|---|---|
| A link that went back by 9 s between `down` and `up` passed for one that lags, so a window could get a second complete record | Reading | Those times count as repeated |
| A packet that overlapped the passed ones only in part was not compared, so two cloned boards could be joined | Reading | Compared |
| A board that was out after a step of 0.3 s back was believed once its packets came from another port. Its wrong samples were kept with no alarm. | Trial | The same board keeps its tracks |
| A board that booted 150 ms ahead had one wrong packet kept if its receiver was paused | Trial | The wait in the kernel counts |
| After `pluck trust`, an alarm said that the host's clock had been set back. Another named one sender beside itself. | Trial | Reworded |
| A board that boots ahead is believed while the path holds its first packets. 2.8 s of wrong samples were kept in a stall of 3 s. | Trial | A limit: a lagging board gives the same packets at the same times |

The first four have tests in `test_two_passes.py`, `test_two_boards.py` and `test_lasting_steps.py`.

## What held

- 240 random stories with up to four steps of 10 ms to an hour, among delays, stalls, losses and repeats, over UDP and through a writer: no wrong sample, and no due one lost.
- The ring writer and `send-links` of bae1f6b were refused, and the alarm named the upgrade step. So did the compiler for the old `write`.
- A host that was 5 s and an hour off either way, with a reboot and `pluck trust` meanwhile.
- `pluck trust` on a missing, silent, sound, excluded and simulated link, and beside a paused link process, a dead readout node and a cluster that was down. No refused command let a later step in.
- `send-links` with losses, strays, damage, a second sender and a freeze, and `make live-demo`'s script.

Boards whose crystals drift were not tried on real processes.

## The simulator's excuses

A step of a link's clock used to excuse 100 ms after its return, and now excuses a frame.

Two wrong settings of a host's clock, or one beside another fault, excused any gap until a ring's length and 3 s after them. With that excuse deleted, seeds 1 to 2,000
passed, which suggested that it could go. But 6 of the next 4,000 needed it, such as a step back just after the rings were made. All of those gaps lay in times
that the rings had or the clock had used, so the excuse now ends there.

The excuse for a slow clock allowed a gap of one frame, but seeds 5251 and 700215 lost two in a row. A first change allowed any run of frames within the slow spell. A review
showed that a link which kept nothing would then pass, so it allows two.

Seed 701743 then showed what the wide excuse had hidden: the checker ended a link's silence after a step back at the clock's next step, however small.
It now lasts until the clock has reached the time that it left.

So did seed 677. A host's step gave a simulated link a new boot while its own clock was off, so that time was believed, and its return cost the 0.2 s of a
correction. That is the rule, and the checker now allows it where the host's clock was wrong during the link's fault.
