# The start that refuses a changed `cluster.dir` makes that folder, and spoils the move that it advises

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After `down`, `dir` was set to `bigger`. `up` refused, and said to move the folder. `mv state bigger` then put it inside `bigger`,
and the next `up` began an empty cluster at run 1, with no alarm. The records lay unharmed in `bigger/state`.

**Cause.** `up` made the logs' folder and new credentials before it looked for data that would be left behind. So did `pluck node`. After the move
the hidden link led nowhere, and such a link was passed over.

**Fix.** Both look before they make anything. The operator may have made the new folder, as a disk's mount point, so the linked folder is also looked for
inside the new one, and the start is refused if the data is there.

Refusing every link that leads nowhere was rejected: deleting the folder is an ordinary way to begin anew. So a folder that is moved to some third place is not found.

**Test.** `test_the_advised_move_keeps_the_records.py`. Its three cases fail without the fix.

**Cost.** None in speed or format.
