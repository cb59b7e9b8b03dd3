# One damaged manifest hides all loose volumes

Status: fixed

Found by a model that wrote none of the code, and tested the archive.

**How it showed.** In a plain folder of volumes, one changed byte in run 1's manifest makes run 2 unreadable. The error names the file, and moving that volume away helps.

**Cause.** `find_loose_volumes` gives up at the first manifest that does not load.

**Fix.** Such a volume is kept as one of an unknown run. Reading a run by its number passes over it. Whatever needs the list of all runs still fails and names the file, since the volume may be a whole run.

**Cost.** None that was seen.

**Test.** tests/cluster/test_open_reader_bugs.py.
