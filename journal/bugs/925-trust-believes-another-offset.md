# `trust` believes another offset than it prints

Status: open

**Found by** a model that wrote none of the code, testing links.

**How it showed.** A board's clock stepped back by 0.3 s. It fell silent as `pluck trust` began, and returned 5 s ahead. The command printed the old offset, and a complete record was 5 s off.

**Likely cause,** by reading. `TrustLink` names no offset. The readout node stores only a deadline, until which `LinkClock::heed_operator` takes any offset up to `buffer_s` ahead.

**Test.** `test_trust_believes_the_time_that_it_shows.py::test_a_link_that_returns_with_another_offset_is_not_believed` is expected to fail.
