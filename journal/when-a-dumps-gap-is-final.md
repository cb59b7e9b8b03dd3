# When a dump's gap is final, and what a lost head costs

## The problem

After the first fix of [bug 573](bugs/573-a-clock-step-ends-a-dump.md) a writer still took the window's end from each of the leader's orders, and wrote each link in order.
So a later leader with a wrong clock ended the window, and a gap that was rightly not final yet held up the samples behind it until the ring lost them.
Being early lost samples, and so did being late. No choice of clock could mend both.

## The rule

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Log the steady time since the acceptance | It mends the takeover, but not the leap, and nobody knows how long there was no leader. |
| End by each link's count of samples | A count says nothing while a link is silent, and begins again with each boot. |
| **No sample waits for a gap, and a gap waits for the slowest witness** | Being late then costs only time, so every doubt can be settled one way. |

The times that a link has run through are stored at once, in any order, since its ring never writes them again. Any other time is a gap once it has passed by the steady clock since the order, by the
node's clock, and by each link's last trusted timestamp plus the steady time since. The leader's word counts only when the order comes or grows, and only to give more time.
300 s after that the window is over whatever the clocks say. What a link has leapt over is left out of the claims, where it would take the hold area's room.

The leader's time now only says when another node may finish the part of a host that is given up. A later leader counts from its own start, as if the dump had just been accepted, unless a host has written up to the window's end.

The price: after a takeover together with a host's reboot or death, `saved` can come later by up to the part of the window that had passed.

## The head

| Option | Verdict |
|---|---|
| The record names every manifest | 60,000 names in one page. |
| Readers search for manifests by name | Readers and archives would need a listing, and would trust blobs that no checksum in the log covers. |
| The record also names the manifest before the head | That loses the last second, and after a join or a loss it does not lead to all the rest. |
| A third copy, as for pages | Repair knows pairs only for packs. |
| **A twin: the same bytes under another name, on a third disk** | No format changes, repair keeps both, and either can be lost at no cost. It takes one more small write and copy before `saved`. |

An earlier manifest that is lost still costs the packs that it names, about a second of one host, as a lost page costs its records.

## A full disk

Writers already went to another disk when theirs refused a blob, so only admission changed. It lets as many hosts lack room as there are hosts with room to spare, within the cluster's room for two copies.
The stand-in's speed is not measured, as for a dead disk. If it is too slow the record lists gaps, which is better than no record.

## A wrong guess

The first version kept a reading of the steady clock in shared memory. That holds on Linux, but the simulator gives each process its own origin, and restarted writers gave up at once or never.
A restarted process now goes on from the time that was last stored.
