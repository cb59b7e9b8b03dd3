# A slightly leading link that starts on a reordering path still loses seconds

Status: fixed

**Found by** a model that wrote none of the code, testing the links and clients. It is a remainder of [316](316-start-on-a-reordering-path.md).

**How it showed.** A link was 5 ms ahead and sent 8 packets at a time, each delayed by up to 15 ms. Nothing was lost, yet 12 of 12 links dropped 1.3 to 6.5 s of 6.6 s, and listed that. 2fe2898 lost at most 25 ms.

**Cause.** The first usual lead was learnt only from packets in sequence, which on such a path are the late ones. The first better packet then looked like a hidden leap.

**Fix.** Until the pace is known, a packet out of sequence counts too, but only when the sorter writes it, if nothing within `reorder_s` below it is missing and it has waited no longer than that. Of 1,500 random starts, 661 lost over 100 ms, and now none loses a packet.

Two attempts failed, since strays then set the pace, as in [255](255-strays-at-the-start-shut-a-link-out.md). In 2,000 stories of strays, jitter and a later leap, 10,203 wrong packets were kept before. Counting on arrival each packet that lay just behind the furthest made that 12,836, and left 196 of the 661. The fix without its limit on the wait made it 15,295.

**Test.** `ReorderingPath.ASlightlyLeadingLinkThatSendsBurstsMayStartOnOne`. On real processes the finder's links lacked at most 4 ms.

**Cost.** Those 2,000 stories now keep 10,445 wrong packets: 19 keep more and 5 fewer. In 18 of the 19 the leap is within 2 ms of the jitter or less, so a delay covers it, and a pace that was too low had kept part of it out by chance. The 19 kept 203 and now keep 540. They keep 481 if the jitter begins only after the pace is known.
