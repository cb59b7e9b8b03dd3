# `list` forgets a loss once it is accepted, or the monitor is silent

Status: fixed

**Found by** a model that wrote none of the code, trying to break the fix of [950](950-list-calls-lost-records-complete.md).

**How it showed.** Two of three disks were lost, and `list` rightly called a third of the records incomplete. After `archive --accept-losses` it called them all complete, also with `--archive`. It did the same while the monitor was dead.

**Cause.** It opened the packs only while the monitor's alarm stood.

**Fix.** It also opens the packs of a run if one of its volumes' manifests names damaged records. If the monitor is silent, it asks the trigger nodes, which keep [what they were told](1083-a-retry-does-not-hear-of-a-later-loss.md).
Opening every pack whenever the monitor is silent was rejected, since a host's failure would then make each `list` read every index. So a loss that no monitor has found yet, or one of dumps alone while it is silent, is still left to `get` and `verify`.
`runs` goes on counting records as they were saved, and does not warn of an accepted loss.

**Cost.** `list` reads the manifests of a run that is wholly archived, which takes 3 s more if one folder hangs. With a silent monitor it asks a second question. `--all-runs --incomplete` rules out no run by that filter.

**Tests.** `test_list_tells_of_a_loss_that_has_been_accepted` and `test_list_tells_of_a_loss_while_the_monitor_is_silent` in `test_commands_say_only_what_holds.py`.
