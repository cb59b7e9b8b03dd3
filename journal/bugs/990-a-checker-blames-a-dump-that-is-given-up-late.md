# A checker blames a dump that is given up late after a salvage

Status: fixed

**Found by** the simulator, in seed 1324.

**How it showed.** A dump was "given up, though no page since its own is lost". In fact the log's last three pages had been destroyed, and every host had lost its power.

**Cause.** The checker leaves a salvaged tail out of its lost pages, since their numbers are used again. It relied on the ledger to have forgotten all that a salvage gives up before the retries begin.
A dump is given up only once its disks have been searched, and here that was during its retry.

**Fix.** Such a retry must end in `unknown`. The ledger now also looks on the disks whenever a dump is given up, and requires that none of its samples is there.

**Test.** Seed 1324.

**Cost.** None.
