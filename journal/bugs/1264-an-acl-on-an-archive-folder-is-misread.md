# An ACL on an archive folder is misread

Status: fixed

**Found by** a model that wrote none of the code, trying to break the fix of bug 833, which caused this.

**How it showed.** Where an ACL let one more user write, a group that could only read emptied both copies. Under a default ACL, a tape mover could no longer delete a volume. In a setgid folder of a group that Pluck's user was not in, volumes lost that group.

**Cause.** With an ACL, a mode's group bits are its mask, and were taken for the group's rights. A `chmod` by a stranger to the group clears the setgid bit.

**Fix.** No mode is changed in a folder with an ACL, or by a stranger to its group. Under a default ACL the mask is left open, so the ACL decides.

**Cost.** Hosts with unlike user numbers that share a folder with an ACL need a default ACL too. Whoever that lets read can open the lock of bug 1260.

**Test.** `FolderRights.AnAclIsNeitherWidenedNorNarrowed`. Only the finder's script covers the setgid case.
