# A data host that left a run with `down --keep-run` keeps the old file alone, and no leader starts

Status: fixed

**Found by** a model that wrote none of the code, testing starts and edits.

**How it showed.** A host with a readout and a storage node left a run with `down --keep-run`. The rest later had a plain `down`, an edit and `up`. The host ran `up` while its network
was out for about 5 s, and kept the old file. There was no leader 30 s after the network was back (2 of 2). Nothing was lost. It came with the fix of bug 285.

**Cause.** A host never gives way while a readout node runs with the old file, and its own did. The others could not go back, since only `down --keep-run` left them a copy to go back to.

**Fix.** A start keeps the copy that it replaces after a plain `down` too, until it has seen a leader. So the rule of bug 305 holds for every host: one readout node with the old file decides for all.

Letting the lone host give way was rejected without a trial. Two such hosts would wait for each other, and it does not help a host that took the edit while the servers rightly did not (bug 334).

**Test.** `test_a_data_host_is_not_left_alone_with_the_old_file.py`. The case with the cut fails without the fix. The tester's case passes, 2 of 2, and so does its control.
In 18 trials on five hosts, with random orders and mixes of both kinds of `down`, a leader always started. The edit waited in 6, in each of which some host had `down --keep-run`.

**Cost.** The edit waits for the next plain `down` on every host, and only `status`, `check` and the supervisors' logs may say so. Reasoned: the same happens if a data host starts late with
a file that was not edited. Hosts whose storage folders were moved for the edit cannot go back, and then there is no leader until that `down`.

**Later.** That fix left splits that it could not mend, so hosts no longer negotiate. One that left an open run [refuses the edit](../edits-in-a-run.md). The test is now in `test_edits_on_many_hosts.py`.
