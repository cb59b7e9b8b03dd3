# On a path that reorders a little, a clock's return is missed

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** A UDP link's clock was 60 ms ahead for 50 ms, while 30% of its packets were delayed by up to 1 or 4 ms. On 12 of 32 links a second of true samples was lost after that, and listed. 2fe2898 lost only the wrong packets.

**Cause.** A probation held a clock to be ahead until a run of four packets in sequence began below the end of the spell. Four true packets in any order began a new spell first, which moved that end down. No later run went back.

**Fix.** As the finder proposed: packets that begin the spell again by going back also show that the clock is no longer ahead, unless the last of them is early. A return still takes four in sequence at the old pace. In 6,000 of the finder's stories, those that lost over 0.3 s too much fell from 469 to none, and those with a wrong packet stayed at 16. The `TrueClock` stories of seeds 0 to 50,999 broke their rule only where they had before ([319](319-new-time-believed-too-soon.md)).

**Test.** `ReorderingPath.AClocksReturnIsBelieved`. On real processes, `test_a_clock_returns_on_a_reordering_path.py`.

**Cost.** None was measured.
