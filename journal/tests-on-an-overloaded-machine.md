# Tests on an overloaded machine

One test that fails now and then is enough to fail CI. To find such tests, the cluster suite ran three times in full and three times in part, mostly two at once beside other work, at loads of 60 to 380 on 32 cores.

| Test that failed | Cause | Now |
|---|---|---|
| `test_a_normal_start_raises_no_alarm` | Bug [1442](bugs/1442-a-start-still-raises-a-warning.md) | Fixed |
| `test_a_host_that_drops_large_packets_is_named_and_given_up_until_it_is_mended` | Bug [1444](bugs/1444-a-lone-trigger-waits-at-a-builder-that-cannot-store.md) | Fixed |
| `RealEtcdTest.TwoNodesGoOnOnlyOnceTheThirdIsRetired` | It judged whichever node answered last, and a restarted one has no advice for 1.5 s. | It waits for both. |
| `test_256_clients_share_a_mix_and_the_leaders_threads_are_timed` | By reading, its two counts of CPU time cover different stretches if clients connect slowly. | Unchanged |
| `test_a_module_in_trouble_makes_only_its_own_triggers_busy` | Its waits were too long. Side by side on full cores, it failed 2 of 24 times before the fix of 1444 and 4 of 24 after it. With some cores idle, both passed 12 of 12. | Unchanged |
| `test_a_hole_does_not_finish_the_export_of_a_rolled_run` | Its set-up took longer than its window of 9 s. | Unchanged |
| With a sanitizer, `test_a_handover_loses_and_refuses_nothing` and `test_a_stalled_data_path_means_busy_and_acceptance_resumes` | A starved leader gave up the lead, a wait took 3.1 s, and a `status` took 5.3 s. | Unchanged |

Two of these had been put down to overload before, and were real bugs.

## Sanitized commands start slowly

With AddressSanitizer and UBSan, each start of `pluck` spent 0.25 s on relocations. Linked without PIE, `pluck --help` takes 0.25 s in all, where it took 0.55 s, both on the busy machine.
With `-n 8`, the smoke tests then took 104 and 150 s, where they had taken 262 s. The load differed between those runs.
CI now runs 8 sanitized clusters at once on 32 cores, where it ran 16.
