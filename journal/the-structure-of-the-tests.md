# The structure of the tests

CI refused four of five submissions, mostly for one test that failed by chance. A run took 34 minutes, and ended at its first failed stage.
[The count of full runs](runs-of-ci.md) shows what the changes below gave together. None was timed alone, since the machine stood at loads of 100 to 210 on 32 cores throughout.

## What a test costs

We believed that the tests mostly wait. The kernel's task clock, over all processes of each test, says otherwise: 1,156 tests took 14,583 s and 14,906 CPU-seconds, so **one core each**.
In a profile of three tests, Pluck's processes had 47%, etcd 40% and Python 13%. Half was in the kernel, much of it for wake-ups.
So 32 clusters at once would fill the machine. We went from 16 to 20.

## Disks

| Option | Verdict |
|---|---|
| One real disk, as before | Every sync waits for the journal that all clusters and builds share. |
| tmpfs | Not tried. By reading, the product acts otherwise there: a file has no extents, allocation takes memory, each link takes an inode, and the check for copies in memory is off. Those paths would lose their tests. |
| **ext4 in an image in memory, for each worker** | The same filesystem as before, and allocation costs nothing. It needs root. |

The product follows a loop device to its image, and refuses an archive whose image is in memory. So the disk is mounted over the folder that holds its own image.
Each worker has a mount namespace, so nothing stays mounted after a kill. The fullest disk that we saw held 1.7 GB.
Without root, or with under 16 GB, the folders are where they were.

## Cores

Two cores of its own for every test would allow only 16 at once, and the product sizes its pools of threads by its cores, so no test would run them wide.
Only the 302 tests that use the harness's limits on time get their own. They are found by the names in their code, since a mark can be forgotten.

## Order

xdist deals tests in batches of consecutive ones, which may leave one worker with several of a minute each. They are now dealt singly, the longest first.
The durations lie in the user's cache, where they cannot go stale as a committed list would. So a new machine's first run has the old order.

CI first had the lint and all builds before the tests. With cold caches that is most of the run, and what fails is nearly always a test. So the tests come first.
The lint and the sanitizers' builds fill idle cores beside the untimed clusters, and are stopped for the timed and heavy ones. The fuzzers and the mutations have timers, so they never run at idle priority.

## Repeating less

clang-tidy is skipped for a file that passed with the same tool, settings, options and bytes of all its includes. A mutation is skipped if the same entry was caught by a program with the same bytes.
Neither can skip a check whose input has changed. After a change to the leader, all mutations that the simulator catches run again.

## What the trial showed

Three quarters of the tests ran once in the new way, on the overloaded machine.

| Failure | Cause |
|---|---|
| Two cases of one test | The new fixture had the name of one of its parameters. It was renamed. |
| One test of an upgrade | The earlier release was not built yet. |
| `test_stamps_without_a_page_are_salvaged` | Its one `status` said that the nodes were waiting for etcd. The helper now waits that out, and then requires the same alarm. |
| Eleven tests of the Python package | The trial's build linked to sources that changed under it. |
| Two cases of `test_no_trigger_waits_for_a_pack_that_only_the_leader_cannot_reach` | **Not found.** See below. |

That test cuts the leader from two storage hosts, and allows a wait of 2 s. It saw 2.5 and 5.4 s, though the probe beside it lost only 0.14 s at most.
We suspected the two cores, and then the new disk. But on six shared cores, with both kinds of disk at once, 6 of 15 trials in memory and 4 of 15 on the real disk waited over 2 s, and up to 6.4 s.
The standby took over late, or in two trials not within the cut's 6 s. So on starved cores the product of 972fa891 misses that promise. The test is unchanged. The causes were found later ([1480](bugs/1480-a-challenger-loses-every-swap.md)).

## Not done

No command cuts a volume, and the harness cannot hold archivers. We read how each test with short volumes begins, and found no harmful case left of the race that the last two such failures had.
No test was ported to the simulator.
