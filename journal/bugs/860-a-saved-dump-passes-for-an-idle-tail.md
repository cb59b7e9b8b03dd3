# A cold start takes the pages that saved a dump for idle ones

Status: fixed

**Found by** a model that wrote none of the code, which tested the known issues and the leads of audits.

**How it showed.** One server went down while a dump drained. The other two saved it, went down, and lost their disks. The start asked for no salvage, and gave the dump a second, empty record. `verify` passed, and once the disks were back, archiving deleted its samples.

**Cause.** `has_idle_tail` held that only a command changes anything once every run has stopped. Dumps are saved, and volumes archived and freed, without one. Each caller had its own idea of what is left to do.

**Fix.** `Unfinished` lists all of that from the log's state. A tail is idle only if the list is empty. `down` and the archive's lag use the same list.

**The salvage** gave the same empty record. Giving up every open dump, as is done for ordinary triggers, was rejected. A dump is open for hours and a lost tail is usually milliseconds, so that would nearly always
throw away a supernova that had no record. Instead a salvage puts the open dumps in `LogState::damaged`. One that turns out complete is saved as before. One of which nothing is left gets no record, and its retries
end in `unknown`. One that is left in part is saved with its gaps, and `verify` names it for as long as the cluster has that page. That record may still be a second one, with fewer samples than the lost first.

**Test.** `test_a_dump_whose_pages_and_samples_are_lost_gets_no_second_record`.

**Cost.** With an archive, a volume nearly always waits at `down`. If the disks of the last two hosts to go down are then lost, the start now needs `pluck salvage`.
