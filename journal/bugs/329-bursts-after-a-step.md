# After a step, a link that sends bursts loses a further second at an ordinary loss

Status: fixed

**Found by** a model that wrote none of the code, testing the links and clients.

**How it showed.** A board sent 16 packets at a time, 1% were lost, and its clock stepped 30 ms ahead for good. Each of 6 links lacked 2.0 to 2.8 s of a later window of 3.2 s, and listed that. 2fe2898 lacked under 0.2 s.

**Cause.** At a new time, hidden leaps were judged by the lead of the one packet that ended the probation, which had waited in its burst. Once a loss had made the watch forget its best lead, the next punctual packet began another probation.

**Fix.** They are judged by the pace that the probation saw of late. That follows a lasting delay, unlike the best pace that the finder proposed, so a step back that a loss hid does not leave it too high. Of 500 random stories, 265 now lose over 100 ms less, and none loses that much more.

**Test.** `BurstingLink.LossesAfterAStepBeginNoFurtherProbation`. On real processes the finder's links lacked 30 to 42 ms, as they do without a step.

**Cost.** The needless probations also kept out some later leaps by chance. Of 500 stories with a second leap, half of them under a delay, 18 kept more wrong packets and 6 fewer; in all, 1,830 instead of 2,847. Each of the 18 keeps just as many if the first step is left out.
