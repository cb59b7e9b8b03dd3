# Hosts that limp

## The problem

At 100 kHz into 12 data hosts in three groups, a host that was cut off for 3 s gave the other groups a p99 of 1.3 s. A rack that was cut off for 6 s had 31% of all triggers refused.
A host that dropped packets over 1,200 bytes held its triggers for as long as that lasted, and no alarm named the cause.

All figures here are single runs on one machine of 32 cores, with hosts in network namespaces, at a load of 30 to 150 from other work. The sequencer got a third to a half of a core.

## Keeping trouble in its group

| Change | Before |
|---|---|
| Each set of readout nodes has its own queue of unacknowledged triggers | A slow node held up every `accepted` of its shard for up to a second, and each return went through all that had been passed over |
| A wrong clock or a narrowed trigger ends coarse claims on its node's modules | In the whole shard |
| A storage node in doubt ends sharing in the groups that have packs on it | In the whole shard |
| Catching up goes at an eighth of its pace while new decisions wait | Always half again as fast as the triggers had come |
| A trigger with no use for an interim record is set aside | It was tried ten times a second: 12% of a core |
| Narrowed windows are kept by module | By node, so ten times for a rack |
| A status keeps the extents of each block of triggers | It went through all that were stuck: about a tenth of the sequencer on ten racks |
| Many drafts that wait for copies are looked at less often | Every 10 ms |
| Narrowed triggers do not count against a reserved share's wait | A dead host could use the share up |

The guess was that the first three caused the long waits. The profile said otherwise: the sequencer, which all groups share, was simply full. Two thirds of `mixed` touch a third of the hosts,
and each of those costs an interim record, a record with gaps, and often a second fetch when the hosts return. With the first three changes alone, the rack's cut still had 319,000 and 349,000 of 1.3 million refused.
The changes were not measured one by one. With all of them, at 50 kHz and a load of about 100, no refusal was left that did not name a struck host's module, and the runs verified:

| Fault | The other triggers' p99, ms | Calm, just before |
|---|---|---|
| One host is cut off for 3 s | 149 | 80 |
| A rack is cut off for 6 s | 275 | 97 |
| One host drops large packets for 12 s | 107 | 86 |

So the aim of 1.5 times is missed for the cuts, and has yet to be measured on a quiet machine.

## A host that answers but cannot work

| Option | Verdict |
|---|---|
| Pad the handshake and the Keeps, so that such a host counts as cut off | Not built. It finds only a wrong MTU, and would give up a host that drops large packets on the way in, which can still deliver everything. |
| Dial again with a small segment size | Not built. It could save all samples, but only for this one cause. |
| Give a node up once it has delivered nothing for a buffer's length | Small jobs get through, so large ones would wait for ever |
| Each task gives up after its own tries | Every trigger waits a whole buffer, and the tries fill the builders |
| **That, and from then on all tasks that are larger than any lately delivered** | Built |

What failed on the way, with the fault in both directions for 14 s at 10 kHz:

| Try | Longest wait |
|---|---|
| The job tells its builder that it may list the samples, as for a silent node | 11.7 s. The builder first waited 5 s for the one on the sick host. |
| The shard lists them, and tries four jobs a second | 13.7 s. The new verdict also set the one for silence, and under load the Keeps are large too. |
| Retries no longer wait for the word of such a node | 8.4 s, and a p99 of 6.4 s. Two thirds of its records were complete. |

With only outgoing packets dropped, a few retries sat at the sick host's builder for 14 s, so those are now taken back. With only incoming ones dropped nothing was lost, and the longest wait was 0.55 s.
The other modules' p99 was 47 to 55 ms in all of these.

Two builders that failed at one node were first taken as proof against the node. The simulator then lost samples when all builders had the wrong MTU. Now a retry carries a jumbo frame of padding, so a builder that reports on it has shown its own port sound.

The first rule lost data, as a model that wrote none of the code found. With all ports throttled to 5 Mbit/s, single tasks failed for a whole buffer while others arrived, and accepted triggers lost samples.
So a task's age alone no longer counts, and a pack larger than any packet clears its node. A port that is so congested that nothing arrives would still look like a wrong MTU, so an echo of 9 kB must be missing too. And triggers that were called `accepted` are never given up
while their node answers. All figures here are from before that.

A node to which no builder can connect at all is still waited for without end, as was promised.

## The slow leader

Its refusals of 20 to 31% after the shards did not recur. With 30% of a core at 100 kHz, two runs refused nothing, and the longest wait was 1.2 s. In one of them the new leader took the rest of the run to catch up, at a load of 64.

## Why accepted triggers wait for a wrong MTU

Their samples exist only on that host, it keeps them, and mending the MTU saves them all. A time limit would turn a delay into a loss, so only an operator's `pluck exclude` gives them up.
Dialling again with a small `TCP_MAXSEG` after two short-lived connections should end the wait without a loss. It is not built. It needs a way back to full segments, since congestion looks the same, and a test network without segmentation offload.
