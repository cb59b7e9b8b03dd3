# The wait for a restarted host's first samples counts as live

Status: fixed

**Found by** a model that wrote none of the code, testing status and monitoring.

**How it showed.** A readout host came back with new rings, and its links 1.7 s after its readout node. The records lacked 4.01 s, and `livetime` had 2.30 s dead. The error is up to `link_wait_s` for each restart.

**Cause.** A ring's first write counts no loss, and a wait under `link_wait_s` is no stall, so `LinkWatch` never reports it.

**Fix.** `LinkWatch::note_start` adds the stretch from its first look at an empty ring to the link's first sample to the losses that it reports. That raises no alarm, since every start has such a stretch.

**Test.** `test_livetime_accuracy.py::test_the_time_until_a_restarted_hosts_first_samples_is_dead`. The finder's case now gives 4.72 s missing and 4.72 s dead.

**Cost.** None, by reasoning.
