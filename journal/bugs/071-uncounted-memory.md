# Waiting decisions and waveforms take memory that is not counted

Status: fixed

**Found by** a model that wrote none of the code, testing the trigger service, and another, testing samples.

**How it showed.** On 4,096 modules, 200,000 waiting decisions on `"all"` took 1 GB at the leader, where the manual allows 85 MB. And 16 link processes with a waveform of 128 MiB took 2,170 MB, where `up` counts 64.

**Cause.** `Inbox` decodes 2 MB of encoded bytes ahead, and each decision of 20 bytes becomes a list of 16 kB. Each link process reads the waveform into its own heap, and `check_memory` has a fixed 4 MB for it.

**Fix.** `check_memory` counts the waveform for each link process. A decoded decision keeps its list of modules only if that takes at most 16 times its encoded bytes. Otherwise the `Judge` selects again, with the same function and settings, and frees the list after the verdict. It used to keep the lists of a whole batch, those of `sequential` too. Counting decoded bytes would not have been enough, since one batch of each client has up to 67 MB.

**Test.** `test_counted_memory.py`.

**Cost.** Reasoned: a decision that selects more than about 100 modules in few bytes is selected twice, the second time on the leader's thread. For `"all"` that is small beside its acceptance. A random draw of thousands of modules costs that thread some tenths of a millisecond, which its budget counts.
