# A standby that remembers a lost page overfills the hold

Status: open

**Found by** the simulator, on about one seed in 5,000.

**How it shows.** Every copy of a page with unsaved triggers is lost. The next leader has just started, so it does not know them, and gives their room in the hold to new triggers. The leader after that had read the page in time.
It claims both sets, which is more than the hold can keep. No sample was seen to be lost, but in a long stall some would be.

**Cause.** A leader does not log which triggers it has given up.

**Wrong guesses.** That the new leader took saved triggers for unsaved, and that the lost page had interim records.

**The fix to try.** Log the triggers that are given up, so that every standby drops them. That changes the page, and has not been tried.

**Test.** `Holes.IsExpectedToFailToKeepWithinTheHoldIfAStandbyRemembersALostPage` requires that it shows. Until it is fixed, the checker of bounds passes claims that exceed the hold by just those triggers' frames, and only after an earlier leader has left them out.
