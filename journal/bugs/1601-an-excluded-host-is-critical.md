# A host that is down with its links excluded raises a critical alarm

Status: fixed

**Found by** a model that wrote none of the code, trying release 972fa891 as a crew would.

**How it showed.** The manual's own steps for maintenance kept `readout_silent` up as critical, though no record lacked anything that was wanted.

**Cause.** A kind of alarm had one severity, whatever was excluded.

**Fix.** `readout_silent` and `rack_silent` are warnings if every link of those nodes is excluded. Such a node raises no alarm about its paths.

**Test.** `Alarms.ASilentReadoutNodeIsCriticalOnlyWhileSomeLinkOfItIsWanted`.
