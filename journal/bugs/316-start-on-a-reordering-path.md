# A leading link that starts on a reordering path loses seconds

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** A link's clock was 5 or 20 ms ahead, and each packet was delayed by up to 8 ms from the first on. Nothing was lost, yet 8 of 12 links dropped 1 to 3 s of true packets. At 2fe2898 none did.

**Cause.** Since the fix of [255](255-strays-at-the-start-shut-a-link-out.md), a packet that is ahead counts towards the first usual lead only after four in sequence. On such a path those are rare and late, so the true packets then looked like a leap.

**Fix.** Once six packets have been passed over, short runs count too, if they began with a skip of no more than `reorder_s`. Of 1,200 random starts with leads of 5 to 60 ms and jitters of 5 to 18 packets, 273 lost over 100 packets, and now one does. With 16 passed over, as in the finder's patch, 61 did.

**Test.** `ReorderingPath.ALeadingLinkMayStartOnOne`. The finder's case passed on real processes.

**Cost.** Reasoned: in a leading link's first 0.25 s, after other disorder, two strays in a row that are ahead by up to `reorder_s` can again set its pace for a second or two.
