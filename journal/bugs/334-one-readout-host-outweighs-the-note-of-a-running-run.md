# One readout host that took an edit outweighs the servers' note of a running run

Status: fixed

**Found by** a model that wrote none of the code, testing starts and edits.

**How it showed.** The servers had `down --keep-run` in a run, and a trigger on one readout host was accepted meanwhile. The other readout host went down with no leader, and came up with an edited file
while the first was away for 6 to 7 s. The servers followed it, and the trigger was saved with all its samples `readout_unreachable` (4 of 4). 2fe2898 does the same.

**Cause.** Any readout host that ran with the edit was taken to have ruled out the others (`launch/copy_keeping.cpp`). One whose `down` heard no leader does not know that the run went on.

**Fix.** A host with the note of a running run takes the edit only once every other earlier readout host runs with it. Hosts then differ more often, and the fix of bug 335 brings them together.

Having a plain `down` leave a note when it hears no leader was rejected without a trial. The last hosts to go down never hear one, so a dead readout host would hold up every edit.

**Test.** `test_one_readout_host_outweighs_no_running_run.py`. Both cases fail without the fixes. The tester's two cases and two controls pass.

**Cost.** Reasoned: if the edit drops a readout host, or one stays off, a host with that note keeps the old file until it has a plain `down`, and a leader may wait for that.
If no host's `down` saw a running run, one readout host still outweighs a silent one.
