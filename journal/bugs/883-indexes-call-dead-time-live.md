# The archive's indexes call paused and dead time live

Status: fixed

Found by a model that wrote none of the code, and tested the archive and the manual.

**How it showed.** A run's indexes added up to 13.5 s of live time, and `pluck livetime` to 6.3 s.

**Cause.** A cut did not restate a pause. And a volume could close before a stall that began in it was logged, while the next counted only from its own opening.

**Fix.** A cut restates the pause. A volume closes only once every link has reported up to the cut or counts as dead, as a run does, and that is committed. Indexes that are already written stay wrong. By reading, one case is left: a leader that dies within 0.1 s after a cut, while a link keeps skipping, has up to 0.1 s logged for it that may reach back over the cut.

**Test.** tests/cluster/test_volume_livetime.py, which compares each module and cause to the nanosecond.

**Cost.** A volume closes one report of the links later, and later still while one stalls. What a silent node has not reported by a cut counts as dead, as at a roll.

Volumes now share more pages. `test_an_export_names_a_volume_that_leaves_and_takes_one_that_returns` once found two of its missing records in the volume before, and rightly exported them with their samples listed as lost. It now moves that empty volume too.
