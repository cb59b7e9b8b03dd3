# One damaged manifest hides all loose volumes

Status: open

Found by a model that wrote none of the code, and tested the archive.

**How it showed.** In a plain folder of volumes, one changed byte in run 1's manifest makes run 2 unreadable. The error names the file, and moving that volume away helps.

**Cause.** `find_loose_volumes` gives up at the first manifest that does not load.

**A fix to try.** Keep it as a volume of an unknown run, which reading by run passes over and reading across runs names.

**Test.** tests/cluster/test_open_reader_bugs.py, expected to fail.
