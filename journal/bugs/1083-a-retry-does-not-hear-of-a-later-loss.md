# A retry does not hear of a loss that came after `saved`

Status: fixed

**Found by** a model that wrote none of the code, as part of [950](950-list-calls-lost-records-complete.md).

**How it showed.** Both copies of a saved record's pack were lost, and `data_lost` stood. A retry of its decision was answered as the first attempt was, with `complete`.

**Cause.** Only the monitor finds such losses, and it only counted packs. The leader answers from its index of keys and the log's entries.

**Fix.** The audit notes the records that name each lost pack. The monitor sends their numbers to every trigger node as `LostRecords`, before it shows anybody the alarm, and again on each new connection.
The leader answers their retries with `complete: false`. A whole audit replaces the set, so a disk that returns takes it back.

Logging the numbers was rejected, since every page repeats the log's state and a disk may return. Having the leader look for the packs at each retry was rejected, since a takeover brings thousands at once.
What this leaves is [1381](1381-some-answers-miss-a-later-loss.md).

**Cost.** One new message, in version 5. Records with long windows share lists of packs, which can name a few that one does not need, so a neighbour of a damaged record can be called incomplete too.
After a disk has returned, retries hear `complete: false` until the next audit has ended. An audit keeps a page's entries until its packs are checked. That was not measured.

**Tests.** The two of retries in `test_commands_say_only_what_holds.py`. The monitor is not in the simulator, so this has no mutation.
