# 1652: raising `hits.max_rate_hz` masked good channels

A channel's debt is kept as time, and each hit adds the time between two at the allowed rate. A successor took the debts over as they were. So after a change from 1 Hz to the default, a channel with 20 recent hits owed 20 s against a limit of 0.1 s, and was masked as screaming for that long. Those that had screamed stayed masked for half a minute or more.

A model that wrote none of the code found it by reading. A successor now drops a debt that its own rate could not have left, so one with the same settings still goes on exactly.
