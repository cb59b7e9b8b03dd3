# A mended export keeps a wrong live time in its files

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of cold starts, retirement and export.

**How it showed.** A run was exported while the page with a pause was lost. With the page back, the repeat exited with 0 and named
no loss, and `release` passed. The file's `livetime` still said `"open":false` with no pause: 1.35 s live, against 0.31 s in the
manifest. At 2fe2898 the loss stayed listed and `release` refused.

**Cause.** The fix of bug 120 clears the lost pages from the manifest (`export/export_folder.cpp:111`), but writes a file again
only for lost records or samples (`export/file_tasks.cpp:146`). `release` does not compare that attribute.

**Fix.** A repeat fails, changes nothing and asks for a new folder if the export lists lost pages and its final live time differs from the log's.

**Test.** `test_exported_live_time.py`.

**Cost.** Such an export has to be made again. The bug was in no release.
