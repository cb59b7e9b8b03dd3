# A standby that remembers a lost page overfills the hold

Status: fixed

**Found by** the simulator, on about one seed in 5,000.

**How it shows.** Every copy of a page with unsaved triggers is lost. The next leader has just started, so it does not know them, and gives their room in the hold to new triggers. The leader after that had read the page in time.
It claims both sets, which is more than the hold can keep. No sample was seen to be lost, but in a long stall some would be.

**Cause.** A leader does not log which triggers it has given up.

**Wrong guesses.** That the new leader took saved triggers for unsaved, and that the lost page had interim records.

**Fix.** A new leader logs the triggers whose decision or record it could not read, as `LogState::abandoned`, and every standby drops them. The list is emptied when nothing is unsaved.

**Test.** `Holes.TheHoldIsNotOverfilledByAStandbyThatRemembersALostPage` showed it. The simulator's checker of bounds has lost its excuse.

**Cost.** One byte a page. A standby that remembers such a trigger no longer saves it.
