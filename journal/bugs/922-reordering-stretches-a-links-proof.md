# Overtaken packets do not count towards believing a link

Status: fixed

**Found by** a model that wrote none of the code, testing links.

**How it showed.** Each 16 packets came in reverse order, well within `reorder_s`. A reboot of the board cost 3.2 s of samples, where 0.2 s is promised.

**Cause.** `LinkClock::vote` counts a piece only if it begins at or after the highest count so far, so it takes an overtaken packet for a repeat.

**Fix.** The writer remembers which of the rival's counts have yet to vote, as up to 256 ranges. Each count still votes once, so repeats prove nothing. The finder's script now loses 0.20 s.

**Test.** `test_sound_packets_become_part_of_the_record.py::test_a_reboot_costs_no_more_on_a_path_that_reorders`.

**Cost.** None for a link that is believed.
