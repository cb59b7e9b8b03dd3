# A cold start takes the pages that saved a dump for idle ones

Status: fixed

**Found by** a model that wrote none of the code, which tested the known issues and the leads of audits.

**How it showed.** One server went down while a dump drained. The other two saved it, went down, and lost their disks. The start asked for no salvage, and gave the dump a second, empty record. `verify` passed, and once the disks were back, archiving deleted its samples.

**Cause.** `has_idle_tail` held that only a command changes anything once every run has stopped. Dumps are saved, and volumes archived and freed, without one. Each caller had its own idea of what is left to do.

**Fix.** `Unfinished` lists all of that from the log's state. A tail is idle only if the list is empty. `down` and the archive's lag use the same list.

**Test.** `test_pages_that_saved_a_dump_do_not_pass_for_idle_ones`.

**Cost.** With an archive, a volume nearly always waits at `down`. If the disks of the last two hosts to go down are then lost, the start now needs `pluck salvage`.
