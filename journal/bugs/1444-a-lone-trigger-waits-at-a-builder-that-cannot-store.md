# A lone trigger waits at a builder that cannot store, and no alarm names the host

Status: fixed

**Found by** `test_a_host_that_drops_large_packets_is_named_and_given_up_until_it_is_mended`, which failed on a busy machine, and in 1 of 40 repetitions.

**How it shows.** A host drops large packets, and connections with small ones do not open either. One trigger needs its samples, and no other comes. It stays unsaved, which is right, but `readout_not_delivering` did not come for 90 s.
In both runs that were kept, the host's own storage node got the pack twice, about a second apart, and never again. In one, the alarm came at 89 s, soon after "builder-1: fewer than two storage nodes take its packs".

**Cause.** The builder on that host reads the samples from the rings, and cannot get their second copy out. Its writer goes from one storage node to the next. Each connection stalls, breaks after 2.5 s, opens again and carries heartbeats.
`can_store` went by heartbeats alone, so it was false only if all connections happened to be stalled at once.

Nothing else ends the wait. The leader takes a builder for stuck only when others finish later jobs. A batch of one part, as such a retry is, has no deadline, and waits for its helper even after its own attempt has failed. So no report said that the readout node had left a request unanswered.

It gets worse with the size of the cluster. In the simulator, with a lone trigger, the host was not named within 100 s in 0 of 24 cases with 9 storage nodes, 1 of 24 with 12, and 16 of 24 with 24.
With real processes on 18 data hosts, the alarm did not come within 30 s in 4 of 4 runs. With the fix it came after 4.5 to 4.9 s in 4 of 4.

**Wrong guess.** That the leader hands the job to that builder again and again. The pack would then have been stored there more than twice.

**Fix.** A writer is *blocked* once a connection to another host has broken under an overdue copy of a pack that still waits. That ends when another host answers for any pack, or the pack is done. A blocked builder says that it cannot store, so the leader and the other builders take their work back, as they already did on that word. The writer keeps trying, so it recovers without new work.

**Considered, and not tried.** A deadline for every batch would drop and repeat all work for as long as storage is slower than the deadline. A time limit at the leader would multiply packs whenever storage holds up all builders.

**Tests.** `Limping.OneTriggerIsEnoughToNameAStripedHostThatDropsLargePackets` and `...AHostWithWholeModules` require the name within 8 s, with 24 storage nodes. Both failed on every seed before. `Placement.ABuilderWhosePackReachesNoOtherHostCannotStoreUntilItDoes` has the rule, and the test after it shows that one bad partner does not set it off.

**Cost.** If a storage node dies while a pack is overdue there and not yet stored elsewhere, its builder refuses work until the next answer for a pack, and may lose its jobs to others. The leader's mending of single copies pauses in the same way. Neither was measured.
