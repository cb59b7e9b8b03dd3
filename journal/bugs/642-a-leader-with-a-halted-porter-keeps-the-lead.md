# A leader whose porter is halted keeps the lead

Status: fixed

**Found by** a model that wrote none of the code. With that one thread halted for 6 s, triggers waited for all of it. Nothing accepted was lost.

**Cause.** The sequencing thread expects reports of its shards, but nothing of a porter, so it goes on renewing its office.

**Tried, and not taken.** [This patch](642-knocking-at-porters.patch), against 2c6cac15, asks each porter for an echo every 100 ms, and leaves the leader unstepped once one is 300 ms late, as for a hung shard.
Its own scenario passed on four seeds. But in one run of the other tests, four failed, and none of these is understood:

- In `test_the_lead_leaves_a_slow_machine_once_another_is_quicker` the stuttering leader answered no client for 90 s, and was not replaced.
- `simulate 1036`: a record lacked samples as `not_arrived`.
- `simulate 1910`: the log was not freed.
- `ARetryThatIsSoughtInTheLogWhileItsFirstAttemptIsSavedIsStillARetry/4` waited in vain for both to be judged.

The echoes draw random numbers, so every seed takes another course. The last three may thus be faults that exist without the patch too.

**Fix.** The leader does not fall silent, but hands over as on an operator's word, and goes on if no standby is ready. It needs no echoes: a porter counts the errands that it has done, among which are the heartbeats to its clients.
It is hung once that count has stood still for 0.5 s in which the sequencer ran, so a pause of the whole process does not count. Such a porter gets no new clients, and its node takes no offer of the lead.

**Test.** `test_a_leader_whose_porter_is_halted_is_replaced`, for three leaders in a row, and `Sharded.ALeaderWithAHungPorterIsReplaced`.

**Cost.** One atomic addition for each errand, and one reading of the clock in each step.
