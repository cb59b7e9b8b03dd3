# Waiting decisions and waveforms take memory that is not counted

Status: open

**Found by** a model that wrote none of the code, testing the trigger service, and another, testing samples.

**How it showed.** On 4,096 modules, 200,000 waiting decisions on `"all"` took 1 GB at the leader, where the manual allows 85 MB. And 16 link processes with a waveform of 128 MiB took 2,170 MB, where `up` counts 64.

**Cause.** `Inbox` decodes 2 MB of encoded bytes ahead, and each decision of 20 bytes becomes a list of 16 kB. Each link process reads the waveform into its own heap, and `check_memory` has a fixed 4 MB for it.

**Fix.** `check_memory` now counts the waveform for each link process. The waiting decisions are open. Suggested: expand `"all"` only when a decision is judged. Counting decoded bytes is not enough, since one batch of each client has up to 67 MB.

**Test.** `test_counted_memory.py`. The one for waiting decisions is expected to fail.
