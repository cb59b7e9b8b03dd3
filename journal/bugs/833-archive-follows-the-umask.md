# What `pluck archive` writes follows the umask

Status: fixed

**Found by** a model that wrote none of the code, which tested the guards of the operator's commands.

**How it showed.** The owner archived a run by hand under umask 000. Another user, with no credentials, could then empty both copies. The archivers' files were safe under the same umask.

**Cause.** Only `take_charge` in `src/launch/own_state.cpp` narrows the umask, and `pluck archive` does not call it.

**Fix.** One rule, in `archive/folder_rights.h`, holds for all that is made in an archive: it takes after the folder that it is in. Only its owner may write it, and that folder's group if the group may write there. What root makes goes to that folder's owner. The umask still decides who else may read. Bugs 953 and 954 are the same mistake.

Calling `take_charge` here was not chosen, since its umask is the cause of bug 953.

**Cost.** A few system calls for each file. What an earlier release has left open stays open.

**Test.** `test_only_the_owner_may_write_what_is_archived_by_hand` in `test_defaults_keep_both_copies_safe.py`, and `FolderRights.NoUmaskLetsMoreUsersWrite`.
