# An export with over 1,000 lost ranges in a file cannot be resumed

Status: fixed

**Found by** a model that wrote none of the code, reading the fixes of export.

**How it showed.** A salvage gave up every other of 2,200 triggers. After a restore the repeated export was refused as one of another history, though its file was right.

**Cause.** A file's lost records were coarsened to 1,000 ranges, to fit a worker's mailbox. The list then named records that the file has. A comparison
passed over those, and counted too few.

**Fix.** The mailbox is mapped larger, and the list is exact up to 500,000 ranges. A file of the default size cannot have so many.

**Test.** `test_exports_list_what_they_lack.py`.

**Cost.** A longer manifest after such a loss.
