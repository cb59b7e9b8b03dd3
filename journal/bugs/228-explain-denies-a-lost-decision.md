# `explain` calls a decision refused that was lost with the end of the log

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** After a `salvage`, `explain --key` said of a decision that had been saved: "It was refused, sent in another run, or never arrived".

**Cause.** It allowed for holes, and not for a lost tail.

**Fix.** For a run that was cut short, and while the end is unknown, it says that the trigger may have been lost.

**Test.** `test_readers_of_a_lost_end.py`.

**Cost.** None.
