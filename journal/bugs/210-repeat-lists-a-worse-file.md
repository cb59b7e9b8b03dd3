# A repeated export lists a file with fewer samples

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes to export and the monitor.

**How it showed.** A record lacked one pack when it was exported. That pack came back and its others were lost. The repeat wrote the file again with fewer samples, and kept the better one only as `.replaced-N`.

**Cause.** The fix of bug 182 wrote a file again if the cluster had any sample that it lacked, whatever the cluster had lost of the same record.

**Fix.** While the cluster lacks samples of the file's range, the file is written again only if a comparison shows that the cluster has all of the file's.

**Test.** `test_a_repeated_export_lists_no_worse_file.py`.

**Cost.** One more comparison of such a file. If each side has samples that the other lacks, the file stays, and a new folder gets the cluster's.
