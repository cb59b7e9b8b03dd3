# Readout hosts that boot at different moments disagree on an edit

Status: fixed

**Found by** the model that fixed bug 295, as what that fix leaves.

**How it showed.** Every host had `down --keep-run`, and the file was edited on all. A host with a readout and a storage node ran `up` while the other readout
host was silent, and kept the old file. The rest took the edit before its nodes answered. No leader started in 30 s.

**Cause.** A host gave way in one direction only, from the old file to the edit, and not while any readout node ran with the old one. Its own did.

**Fix.** After `down --keep-run` a host keeps the copy that it replaces. Until it has seen a leader, it goes back to that if a readout node and a storage, trigger or etcd
node run with it. So one readout node with the old file decides for all, and that is the side on which no samples are lost. Where only readout nodes
differ, nobody goes back: a leader is about to start, they follow it, and going back would race with it.

**Test.** `test_readout_hosts_that_boot_in_turn_agree_on_an_edit.py`. Its second test passes without the fixes too. It guards that of bug 285, which makes hosts
differ more often.

**Cost.** Such a host restarts its nodes once, and the edit waits for the next `down`. One more small file in `DIR/in-force` until a leader is seen.
