# A wrong MTU raises the alarm `data_lost`

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** The monitor's host dropped packets of over 1,400 bytes. `status` said that data was lost, and advised to bring back a disk.

**Cause.** Every alarm in a monitor's own report was taken for a loss, and the network adds its alarm to the report of any node. `list` and `runs` made the same mistake.

**Fix.** A loss is known by its opening words, which are those of release 2f0afab too. A monitor's other alarms are `node_trouble`, as those of other nodes are.

**Cost.** None.

**Test.** `Alarms.OnlyWhatAMonitorSaysOfSavedDataIsALoss`. It was not run before the fix; the finder's script was.
