# A restart of the link process or of an outside source forgets a step back

Status: fixed

**Found by** a model that wrote none of the code, testing the links and clients.

**How it showed.** A link had lagged, and its clock went as far back as it caught up. Its writer was restarted 300 ms into that. Nearly all samples of a record were then of the wrong time, in 3 runs of 3, also on 2fe2898.

**Cause.** The ring kept the old pace and the doubt, but not the step, so the new process took the old pace for a return.

**Fix.** The lowest bit of the kept pace says that the doubt began with a step back. A new process then believes the link only after a second of packets at one time. Barring returns for just a second of the host's time
let 340 to 800 ms of wrong samples in after a silence, in 16 runs of 16, and was undone.

The same was tried after a silence of a second and after a change of sender. It cost the board that outlasts a rival a further second, and was undone. Both cases stay, by reasoning.

**Test.** `DelayedLink.ANewProcessRemembersAStepBack` and `ANewProcessRemembersAStepBackThroughASilence`.

**Cost.** A link whose writer restarts between a step back and the return loses up to a second more, which is listed.
