# A burst that is sent ahead of its window shuts out commands and clients

Status: fixed

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** 340,000 triggers on 150 modules were sent ahead of one window, and all were accepted. When it ended, the leader read no decision and no command for 10 to 17 s, and 34 of another client's 80 timely triggers became `too_late`.

**Cause.** Admission measures jobs and bytes after sharing, so triggers in the `WaitingRoom` count as no work. They all go to the planner at once, and `Leader` does not run the inbox, which also holds commands, while the planner is full.

**Fix.** The `WaitingRoom` lets triggers go only while the planner has room, which is now measured in work as well as in triggers. The inbox gets a turn each time too, so commands are answered, and decisions whose windows have ended go ahead of the burst.

`RipeningWork` counts the planning that early triggers will need, by the time at which they fall due. One that would wait for longer than `max_wait_s` is `busy`, with the detail `client backlog`, and counts as dead time like the other refusals of that kind. Modest clients and reserved shares are spared.

The cost of planning is assumed, not measured: 100 ns for each module. Of the 340,000 triggers 133,000 are now accepted. On a machine with a load of 120 the last was saved 4.7 s after its window, where the wait is 2 s. A new leader still takes no decisions or commands until all that it inherits is planned.

**Test.** `test_long_steps.py::test_commands_are_answered_when_the_window_of_an_announced_burst_ends`, and `waiting_room_test.cpp`.

**Cost.** Part of such a burst is refused. Each trigger that comes before its window's end costs two updates of a small map.
