# The scrub once left a pack with one good copy

Status: fixed

**Found by** a model that tried the package on a fresh machine, when `test_the_scrub_finds_damage_that_no_reader_has_touched` failed once.

**How it showed.** 4 s after the damage, `verify` found a pack with one good copy.

**Cause.** Probably a round of the scrub had passed that pack just before it was damaged, and the next came after the test had
taken 3 s without growth for the end of the repair. That was not shown.

**Fix.** Since 7944b4c the scrub goes round again soon after it has found damage. A model that wrote none of the code then tried
eight times, at random phases of the scrub: the damage was found after 0.2 to 4.7 s, and `verify` passed each time.

**Test.** The one that failed.

**Cost.** Reasoned: one more round of the scrub after damage.
