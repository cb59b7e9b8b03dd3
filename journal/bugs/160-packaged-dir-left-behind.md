# With the Debian package, a changed `cluster.dir` still leaves every folder behind

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The file lay in a folder that Pluck cannot write, as `/etc/pluck` is for the package's user and units, and
`dir` was `/var/lib/pluck`. After `down` and an edit of `dir` to a larger disk, `check` and `up` exited with 0 and the next run
was run 1 again. With a writable folder both refuse.

**Cause.** The fix of bug 20 follows only the hidden link beside the file (`linked_copy`, `config/host_copy.cpp:162`), which the
package can never make. Its journal entry admits that; the changelog, the manual and the known issues do not.

**Fix.** Where the link cannot be made beside the file, it is made in `/var/lib/pluck`. The search for the last copy looks there, and in that folder itself, which also serves a cluster that 2fe2898 ran.

**Test.** `test_the_packages_changed_dir_is_refused.py`.

**Cost.** None.
