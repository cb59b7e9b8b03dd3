# Servers that are restarted together take up an edit, and accepted triggers lose their samples

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `buffer_s` was edited on every host, ahead of a planned restart. In a run, the three hosts with trigger, etcd
and storage nodes got `down --keep-run`, which stopping `pluck.service` does, and then `up`. The readout host ran throughout. Each
`up` exited with 0 and a warning. The servers put the edit in force and refused the readout nodes, and the 20 triggers that were
accepted and unsaved were recorded as `readout_unreachable`, though their samples were held. So were later ones. With the file
unedited all were complete. Where one control host has all trigger nodes, its restart alone leaves the cluster without a leader
until the edit is undone. It is the same at 2fe2898.
Restarting two of the three servers also leaves no leader, although the third's standby knows what is in force: `begin_start`
takes only a leader's word.

**Cause.** A starting host asks only trigger nodes what is in force (`begin_start`, `launch/copy_keeping.cpp:54`), and a leader
asks only storage nodes whether there was a `down` (`HeadSearch::follows_down`). Nobody asks a running readout or storage node
that refuses the new file.

**Fix.** Every node now tells the shape of the configuration that it runs with. If no leader answers and the file would change the shape or
the addresses, a starting host asks the readout and storage nodes of its last copy. If one still runs with that copy, the host keeps it,
and `up` says that the file differs.

**Test.** `test_servers_that_reboot_together_apply_no_edit.py`.

**Cost.** A start with such an edit takes 0.75 s longer. One host that was not taken down keeps the edit from holding, as the manual says.
