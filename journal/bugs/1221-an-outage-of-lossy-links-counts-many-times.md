# An outage of lossy links is dead time once for each link

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A board with ten links that lost 0.3% of their packets was off for 0.5 s. Live time had dead stretches of up to 5 s, in which records were complete.

**Cause.** A node listed a link's gaps only if it found all of them within 4,096 frames, and they were at most 32. Otherwise the leader had just their sum, and took it for chance losses, which add up over the links.

**Fix.** Frames that are missing whole no longer count against the search, and a list that would be too long keeps its gaps of 10 ms or more. The leader places those, and adds up only the rest.

**Test.** `LinkWatch.AnOutageIsPlacedAmongAnyNumberOfLostPackets`.
The finder's script passed twice on three cores of a busy machine: none of 16 dead stretches began early, and live time was 89%.
In two earlier runs on a heavily overloaded one it still found early stretches, but none of the 14 records in them was complete, so the links may truly have been out.

**Cost.** After an outage, a node looks once at the stamp of each frame that it missed. That was not timed.
