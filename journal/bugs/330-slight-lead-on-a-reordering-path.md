# A slightly leading link that starts on a reordering path still loses seconds

Status: fixed

**Found by** a model that wrote none of the code, testing the links and clients. It is a remainder of [316](316-start-on-a-reordering-path.md).

**How it showed.** A link was 5 ms ahead and sent 8 packets at a time, each delayed by up to 15 ms. Nothing was lost, yet 12 of 12 links dropped 1.3 to 6.5 s of 6.6 s, and listed that. 2fe2898 lost at most 25 ms.

**Cause.** The first usual lead was learnt only from packets in sequence, which on such a path are the late ones. The first better packet then looked like a hidden leap.

**Fix.** Until the pace is known, a packet out of sequence counts too, but only when the sorter writes it, if it has waited no longer than `reorder_s` and nothing within twice that below it is missing. Of 1,500 random starts, 661 lost over 100 ms, and now none loses a packet.

Three attempts failed, since strays then set the pace, as in [255](255-strays-at-the-start-shut-a-link-out.md). In 2,000 stories of strays, jitter and a later leap, 10,203 wrong packets were kept before. Counting on arrival each packet that lay just behind the furthest made that 12,836, and left 196 of the 661. The fix without its limit on the wait made it 15,295. Looking for holes only within `reorder_s` made it 10,445, since a stray may itself be delayed.

**Test.** `ReorderingPath.ASlightlyLeadingLinkThatSendsBurstsMayStartOnOne`. On real processes the finder's links lacked at most 4 ms.

**Cost.** Those 2,000 stories now keep 10,390 wrong packets: 13 keep more and 4 fewer. In each of the 13 the leap exceeds the jitter by under 2 ms, if at all, so a delay covers it, and a pace that was too low had kept part of it out by chance. The 13 kept 102 and now keep 353. They keep 319 if the jitter begins only after the pace is known.
