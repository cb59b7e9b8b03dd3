# Receiving thirty links

## The problem

A host of the larger detector has 30 links of 200 MB/s. Only ten had been tried, at 0.15 cores each. The goal was 0.08, or about half.

## Method

`bench/receiving.py` on loopback, with packets of 8 kB that the kernel joins, for 4 s a trial. The machine was a 32-core AMD EPYC VM that compilers kept at a load of 40 to 100.
On it bae1f6b takes 0.07 cores for a link, so most of the way from 0.15 is the machine's doing.

## The roofline

Each byte is copied out of the kernel, checked, and copied into cold memory. In a profile those three were 12, 8 and 21% of the time, which is 0.03 cores for a link.
Switching threads was 20% by itself: each link's thread woke a thousand times a second, for 24 packets.

## What was tried

Cores for a link, with nine or ten links. Each row is one change by itself, unless it says otherwise.

| Change | Trials | Kept |
|---|---|---|
| None | 0.055 to 0.066, in seven | |
| Streaming stores into the ring | 0.066 | No |
| Asking for the next frame's lines while copying | 0.066 | No |
| Asking for the page and the stamp of the frame after next | 0.056, 0.060, 0.069 | No |
| Naps of 4 ms | 0.053, 0.053, 0.061 | No. Every trigger would wait for them. |
| A thread for three links, always | 0.041, 0.044, 0.046 | No. Small packets that come one by one take 0.24 cores a link, so it could hardly catch up. |
| **One thread for five while it keeps up** | 0.043, 0.048, 0.049 | Yes |
| The same for ten | 0.053, 0.055, 0.057 | No. Probably it was more often behind. |

The guess was that the cold ring was the cost. No way of writing it gained anything that this machine's noise lets through.

A thread that has been behind for 10 ms starts one for each of the other links, and tries alone again after 10 s. So the worst case has the threads that it had before.
Threads are joined before their sockets change hands, which needs no lock, and keeps "this queue was empty at that time" true.

## Result

| In turn | Before | After |
|---|---|---|
| 30 links, against bae1f6b | 0.071 and 0.069 cores; 4.8 and 2.0% lost | 0.054 and 0.055; nothing lost |
| The same on the idle machine, with nothing lost by either | 0.109, 0.097 and 0.106 | 0.080, 0.050 and 0.044 |
| 10 links of joined 1 kB packets, against c0bce061 | 0.106 and 0.112 | 0.102 and 0.112 |

So it is about half on the idle machine, and a fifth less on the busy one. Three trials with nine threads lost samples too. The cause was not found, and may be the senders, which shared the crowded cores.
Receiving straight into the ring would save the second copy, but would overwrite good samples before the packet is checked.
