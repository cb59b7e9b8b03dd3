# Batches take more memory than is counted

Status: fixed

**Found by** a model that wrote none of the code, by reading, before any release had it.

**How it showed.** Two clients sent three bursts of 500,000 decisions on all of 150 modules. The leader grew by 1,518 MB, though the manual allows the inbox 512 MiB. With 972fa891 it grew by 53 MB.
On 2,000 modules, such a flood was at first refused at about 7 kHz, where 972fa891 managed 80 kHz, and much of it ended `too_late`.

**Cause.** A batch set room aside for up to 1,024 rows, but was full after 55 of these, and only those were counted. And each row listed all modules. On 2,000 a batch had five rows, and the sequencer spent its steps
taking such batches and turning them back into the form in which they had come.

**Fix.** A finished batch gives its spare room back. A row on all modules has no list until the Judge takes it. The first trial then took 140 MB, and the second refused over 130 kHz, all as `busy`. These are single runs on a busy machine.

**Tests.** `Porters.ABatchTakesNoMoreMemoryThanIsCounted` and `Porters.AFloodOnAllModulesMakesFewAndSmallBatches`. Two tests used all of 600 modules to get long lists. They now draw all 600, and expect what they did.
