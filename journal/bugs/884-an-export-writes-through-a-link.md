# An export writes through a symbolic link

Status: fixed

Found by a model that wrote none of the code, and tested the guards.

**How it showed.** The owner of the export's folder left a link with the name of the manifest's draft. The export overwrote the cluster's secret.

**Cause.** `replace_file` opened whatever had that name. The lock file had the same mistake, and could create an empty file elsewhere.

**Fix.** A draft is unlinked, made with `O_EXCL`, and written through that descriptor. A lock follows no link. HDF5 drafts and archive files were already made exclusively. Logs and notes lie in folders that only their owner may use, and `init` writes the very file that it is given.

**Test.** tests/cluster/test_links_in_folders.py.

**Cost.** None that is known.
