# A burst that is sent ahead of its window shuts out commands and clients

Status: open

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** 340,000 triggers on 150 modules were sent ahead of one window, and all were accepted. When it ended, the leader read no decision and no command for 10 to 17 s, and 34 of another client's 80 timely triggers became `too_late`.

**Cause.** Admission measures jobs and bytes after sharing, so triggers in the `WaitingRoom` count as no work. They all go to the planner at once, and `Leader` does not run the inbox, which also holds commands, while the planner is full.

**Fix.** Not tried yet. Suggested: count the planning work of waiting triggers against the wait, by the time at which they ripen, and keep taking commands, retries and refusals while the planner is full.

**Test.** Expected to fail: `test_long_steps.py::test_commands_are_answered_when_the_window_of_an_announced_burst_ends`.
