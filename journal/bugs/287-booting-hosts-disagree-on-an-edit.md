# Hosts that reboot together split over an edit

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of starts, restores and retiring.

**How it showed.** Every host had `down --keep-run`, as a reboot or stopping the service does, with no run open. The file was
edited on all. One host ran `up` while the readout host was still off the network, and kept the old file. The others ran `up`
2.8 or 3.3 s later, with the readout host back, and took the edit. Every `up` exited with 0, no leader started, and the
alarms advised `retire`. At 3.8 s all kept the old file. Before the fix of bug 200 a leader starts. The window is about a
second wide, so among many hosts one is likely to hit it.

**Cause.** `may_shut_out_silent_hosts` (`launch/copy_keeping.cpp:52`) is each host's own observation at its own moment.
Between its choice and its nodes' first answers (`warn_of_edits` alone takes 0.75 s) another host sees nobody with the old
file, and every readout host refusing.

**Fix.** Until it has seen a leader, a host that kept its copy after `down --keep-run` goes on looking, and takes the edit once the readout nodes run with it.

**Test.** `test_hosts_that_boot_together_agree_on_an_edit.py`.

**Cost.** Such a host restarts its nodes once.
