# A wide striped module cost a builder the square of its links

Status: fixed

**Found by** `test_builders_keep_up_with_wide_striped_modules_that_lack_a_node`. No release has it.

**How it showed.** With modules of 8,192 links, builders took 12 s of processor time where the test allows 3.

**Cause.** 1a709365 went through all of a module's runs of links for each stretch that a part wants.

**Fix.** The runs are searched.
