# A few bad lines raise a critical alarm

Status: fixed

**Found by** a model that wrote none of the code, trying release 972fa891 as a crew would.

**How it showed.** Ten lines that `submit` itself found invalid raised `triggers_refused` as critical.

**Cause.** Every reason of a refusal weighed the same.

**Fix.** It is a warning unless valid decisions are refused too. A source that sends only nonsense is as grave as one that sends nothing, which is a warning.

**Test.** `Alarms.InvalidDecisionsAloneAreNotCritical`.
