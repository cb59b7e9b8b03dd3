# A monitor in a rack that is cut off says that nothing is recorded

Status: fixed

**Found by** a model that wrote none of the code. The monitor's rack was cut off for 9 s, and the other three went on saving 4,000 records a second. `pluck history` kept
"no trigger node leads, so no trigger is accepted" for those 9 s, though the live time had no such stretch.

**Cause.** The one trigger node that the monitor heard was without etcd, and the alarm and the line on recording took its word for the cluster's. The trends already had the right rule:
one trigger node alone cannot tell whether another leads.

**Fix.** All three now use that rule, `is_lead_unknown`. Recording is `unknown`. If a whole trigger host is silent, the alarm names both possibilities, and advises asking elsewhere first.
`rack_silent` still names the racks that the monitor does not hear, which are the healthy ones.

**Test.** `Alarms.AHostThatMayBeCutOffDoesNotSayThatNothingIsRecorded`.
