# Racks

## The problem

On ten racks at 20 kHz, one was cut off, and 17 of 24 earlier records on its modules could not be read. A builder's partners lay outside its group of
ten hosts, but a rack has twenty.

## What a second rack is worth

| Option | Verdict |
|---|---|
| Make the rack the failure domain | One line, and all the old proofs hold. But with two racks the loss of one stops all saving, the assured room is the smaller rack's, and every old pair counts as a single copy when racks are first set. Not built. |
| Only prefer other racks, in the writer's costs | A hedge, a full window or one overdue partner would put both copies in one rack just when a rack is in trouble. Not built. |
| **Two rules: two hosts always, and two racks unless none can take the copy** | Chosen. |

"None can" needs both a state and a wait: no two racks have a sound node that has not refused this blob, and a put has waited in vain. The state alone
would give way to any stall of 150 ms. A builder needs 1 s to go past silent partners, so packs wait 1.5 s. A leader counts as stalled after 1 s, so pages wait 0.4 s.
Later puts do not wait, until one ends in two racks again. Control hosts are no second rack for packs: half of all samples would land on the disks of the log.

## Moving old blobs

A partner in the same rack still counts as a copy, so `single_copy_blobs` keeps its meaning. Both holders look for a third node, since after a hedge only one may
know of the other. Each choosing among its own partners would make four copies. They draw the same node from the pair's two numbers, and that node takes only the first offer.
In the unit test each crowded pack gains exactly one copy, and none at a restart. Nothing is deleted, so that can be half as much again.

## What went wrong

- A control host in another rack counted as able to take a pack that it would never be sent, and with one rack of samples left nothing was saved.
- Stand-in partners were the nearest hosts outside the rack, which are the same for all its builders: one host had 18 writers instead of 8. They now start opposite.
- I thought that a leader that is cut off with its rack could commit nothing, so that its fallback was harmless. In 2 of 100 simulated losses one swap still got out, and named a page that
  lay only in that rack. No successor could have read it. Such a page is now named only after a later swap has been answered.
- The storage nodes of a rack that was cut off copied all they had among themselves after 30 s. They now use their own rack only while they hear a leader.
- Twice the trial was wrong, and not the product: the end of a second fault healed a path into the lost rack, or restarted one of its hosts.

## What a lost rack costs

`bench/faults.py --rack SIGKILL --rate 5000`: three racks of ten loopback hosts, and the leader's is killed. It is one run, on 32 cores that other work kept at a load of
over 100, so only the rows' ratios mean anything. The waits are those of small triggers that need none of the rack's links.

| Phase | p50, ms | p99, ms | Refused |
|---|---|---|---|
| Calm | 107 | 275 | 0 |
| 7 s in which the rack goes | 202 | 1,837 | 0 |
| It is gone | 113 | 258 | 0 |
| 8 s in which repair makes 46,005 copies | 126 | 277 | 0 |

All 245,475 records then verified without the rack, with every blob in two others. So repair's pace was left as it is. These packs are small, and the
repair of full-sized ones on real ports is not measured.

## Later

The wait was a timeout that dropped a promise, and [bug 931](bugs/931-saved-within-one-rack.md) lost records by it. Saving now always needs two racks. Only repair keeps the two rules.
