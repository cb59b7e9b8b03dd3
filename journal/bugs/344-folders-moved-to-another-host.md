# A host runs a storage node in an emptied folder after the folder has gone to another host

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of 333 and 335.

**How it showed.** Storage folders were moved to another host for an edit. The old hosts kept the earlier configuration after `down --keep-run`, or went back to it beside a data host that had
missed the `down` or the file. They ran the nodes in empty folders, and a false `log_end_unknown` advised a salvage, in 8 runs of 10. Going back came with the fix of 335. A plain `down` and `up` mended it.

**Cause.** `check_for_data_moved_ahead` looked for the data only at the new path on its own machine.

**Fix.** A host also refuses if the file puts the node on another host, its folder here is empty, and its bookmark shows that it was used.

**Test.** `test_moved_folders_wait_with_their_edit.py::test_up_refuses_if_the_folders_have_gone_to_other_hosts`. The finder's six cases and its control pass.

**Cost.** Reasoned: a host whose disk has failed stays down while an edit waits that moves its node elsewhere. A folder that is copied to another host, and not moved, is not noticed.
