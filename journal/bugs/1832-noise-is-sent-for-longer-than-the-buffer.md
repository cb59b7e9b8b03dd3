# Two tests of the disks' room send their samples for longer than the buffer lasts

Status: fixed

**Found by** running them on overloaded cores.

**How it showed.** `test_uneven_disks_accept_only_what_they_can_save` and the first test of `test_promised_room.py` heard `too_late`.
With 18 busy processes on its three cores, the former failed 3 of 3 runs, and as often at 08ada396.

**Cause.** The tests' own. `send_noise` sleeps after each of up to 1,600 packets, and the buffer had 10 s. The refusals were right.

**Fix.** The link samples 20 times more slowly, and its buffer and hold area last 20 times as long. All sizes and assertions are the same.

**Cost.** None.
