# The status shows room for a dump that would be refused

Status: fixed

**Found by** a model that wrote none of the code, with 270 dumps during an outage of the archive.

**How it showed.** `pluck status` said that 300 s would be taken, although admission refuses every dump once 256 await the archive, or 16 are unsaved. So `no_room_for_dump` could not warn of it.

**Cause.** The status asked only the disks.

**Fix.** It asks the same function as admission for the two counts.

**Test.** `test_the_alarm_also_stands_while_too_many_dumps_are_unsaved`.
