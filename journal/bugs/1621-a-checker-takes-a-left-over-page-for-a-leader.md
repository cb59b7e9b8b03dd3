# 1621: a checker took a left-over page for a leader

Seed 100587 reported that a trigger which had heard `accepted` lacked its samples as `overwritten`.

| Time, s | Event |
|---|---|
| 4.91 | The trigger is accepted, for a window at 7.42. |
| 6.43 | Every host loses power, and the claims go with the rings. The leader has stored page 438, but not committed it. |
| 8.30 | The first leader of the new etcd finds that page and commits it. |
| 8.36 | All storage nodes fail, before that leader has opened its log. |
| 8.98 | The window leaves the buffer. |
| 10.18 | The leader opens its log, and renews the claims. |

The promises allow this loss, since the rings were lost and no leader was at work until the samples had gone. The checker excuses it until a leader has surely reached the new rings, and took the commit of page 438 as proof of that. But that page's leader was dead.

The checker now passes over a page that was written before the loss, if its epoch commits nothing later. All other pages count as before. The product is unchanged.
