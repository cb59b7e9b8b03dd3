# `list` calls a record complete whose pack is known to be lost

Status: fixed

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** Both copies of a pack were damaged. `verify` named the record and the alarm `data_lost` stood, but `list` called it complete, warned of nothing and exited with 0. `runs` and retries can do the same.

**Cause.** `list` read only the log's entries, and did not ask for the losses that the monitor knows.

**Fix.** `list` and `runs` ask the monitors and the log's state. While either knows of a loss, `list` opens each record's packs, as `get` does. It calls the damaged ones incomplete, also for `--incomplete`,
and names them. It still exits with 0, since the list is whole. `runs` quotes the loss, and says that its counts are those of the time of saving.

Retries are [1083](1083-a-retry-does-not-hear-of-a-later-loss.md), the libraries [1381](1381-some-answers-miss-a-later-loss.md), and accepted losses [1382](1382-list-forgets-an-accepted-loss.md).

**Tests.** `test_list_tells_of_a_loss_that_the_cluster_knows` in `test_commands_say_only_what_holds.py`. The scenario `ARecordThatLosesAPackBeforeItsCommitIsNotCalledComplete` covers a loss before `saved`, which only cluster tests did.

**Cost.** One question to the monitors, which takes 0.75 s if one is silent. While a loss stands, `list` reads every pack's index.
