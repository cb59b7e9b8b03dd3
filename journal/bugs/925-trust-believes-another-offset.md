# `trust` believes another offset than it prints

Status: fixed

**Found by** a model that wrote none of the code, testing links.

**How it showed.** A board's clock stepped back by 0.3 s. It fell silent as `pluck trust` began, and returned 5 s ahead. The command printed the old offset, and a complete record was 5 s off.

**Cause.** `TrustLink` names no offset. The readout node stores only a deadline, until which `LinkClock::heed_operator` takes any offset up to `buffer_s` ahead.

**Fix.** The node reports the exact timestamp less count beside the lead that the command prints. `TrustLink` names it, and the writer believes no other. The old offset is no longer forgotten before the proof is over, since any lag then passed for a new boot's. If the link goes on to a time that needs no trust, the command says so.

A tolerance round the printed lead was rejected on paper, since it would believe a further step of that size.

**Test.** `test_trust_believes_the_time_that_it_shows.py::test_a_link_that_returns_with_another_offset_is_not_believed`, and `LinkClockTest.TrustIsOnlyForTheOffsetThatWasShown`.

**Cost.** None. An outside source has the fix once it is built again.
