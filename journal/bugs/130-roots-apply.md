# After root ran `apply`, a crash took an edited file into use

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Root ran `apply` with umask 027, under a cluster with a user of its own. After a crash, `up` took a later edit
into use without a word, and stopped the open run.

**Cause.** The new copy in force was root's, and a copy that could not be read counted as none.

**Fix.** A file that replaces another user's gets that file's owner and mode. The owner of `cluster.dir` gets an error for a copy
that it may not read. Other users, who only run clients, still go by the file.

**Test.** `tests/cluster/test_roots_files.py`.

**Cost.** Reasoned: one `stat` for each small file that is replaced.
