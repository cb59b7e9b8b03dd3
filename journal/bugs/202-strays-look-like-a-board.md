# Stray timestamps are taken for a second board

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** For 0.2 s, every third packet of a UDP link was stamped 90 ms ahead. All its good packets were then dropped for a second. With `pluck send-links --misstamp 0.03 --mtu 1500`, 24% of the samples were lost, against 4% before the fix of [117](117-two-boards-and-outside-writers.md); at 0.1 it was 87% against 33%, and at 0.01 there was no difference in 7 s.

**Cause.** `RivalWatch` takes fingerprints of strays too, which the true packets for those frames contradict. Four such frames, each within three packets of the last, make a contest, though the frames between them came only once.

**Fix.** A contradiction counts towards a contest only if the two packets came within six of each other, or if it makes two packets' worth of contradicted frames in a row. Any other keeps the count going, since a rival loses packets too. To demand that no frame between go uncontradicted would have let a rival with losses be mixed in.

**Test.** `test_stray_timestamps_are_no_second_board.py`. With `send-links --mtu 1500`, 7 s now lack 3.2% of their samples at `--misstamp 0.03` and 9.6% at 0.1, and 3.2% and 9.7% before the fix of 117.

**Cost.** Reasoned: up to 96 kB for each link, from 64. Strays that are within a few packets of their place, or that come in pairs, can still make a contest. A rival that is far from the other board and sends no two packets in a row is treated as strays.
