# 1690: the slowest hosts were not named

`test_status_and_an_alarm_name_a_host_with_a_slow_network` failed in a full run of 049bdfec. CI printed no reason, since the expected failures filled the end of its log. It now prints the failed assertions.

With 30% of four shared cores stolen the test failed 18 times of 20, all but once because `slow_host` never came. That this was CI's cause is inferred.

We first thought that the healthy hosts had become slow too. They took 10 to 20 ms, and the throttled one 400. The fault was the product's: **the slower a host was, the less likely its alarm.** Three things ended its spell or kept it from beginning.

| Cause | Now | Failures with 15% stolen, after this and the rows above |
|---|---|---|
| It finished no part in a period of 2 s, and so was forgotten | Such a period shows nothing. The host is remembered for 30 s. | |
| A part that stored nothing was quick | It does not count. | 6 of 20 |
| All its jobs failed, so it was relieved again and again and never had a part | Being relieved anew counts as a late part. | 0 of 20 |

The test is unchanged. Two unit tests of `StageMeter` cover the causes.
