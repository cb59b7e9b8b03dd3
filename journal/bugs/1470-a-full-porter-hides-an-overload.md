# A full porter hides an overload

Status: fixed

**Found by** a model that wrote none of the code, by reading, before any release had it.

**How it showed.** Two clients offered 30 kHz of decisions with 1,600 hits each to one porter, on a busy machine where it managed about 13 kHz. None was `busy`. The waits grew to 10 s, and then
65,225 were `too_late`. Under the same load 972fa891 refused the excess as `busy`, and none was too late.

**Cause.** A porter stops reading at 64 MiB, which was meant to last until the throttle saw a wait of `max_wait_s`. With many hits it is half a second's worth or less. The rest of the backlog was with the clients,
where the leader cannot see it. In 972fa891 those bytes lay in the inbox, which counted as crowded at 48 MiB.

**What failed.** The first fix counted a session's wait from when the porter had stopped reading it. That brought `busy`, but the credit was lifted again and again, and 21,803 were still too late.

**Fix.** A portion says whether its session crowds the porter, from 48 MiB on, and the throttle treats that like a crowded inbox. For 2 s after a takeover or a hold-up it does not count.
In the same trial the excess was then `busy`, none was too late, and the longest wait was 3.5 s. These are single runs.

**Tests.** `Porters.ItTellsWhoCrowdsItBeforeThatOneHasToKeepItsDecisions` and `Inboxes.ASessionThatCrowdsItsPorterCrowdsOnceTheLeaderHasHadTimeToCatchUp`, each with a mutation.
