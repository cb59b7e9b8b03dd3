# A dump ignores `include`

Status: open

**Found by** a model that wrote none of the code, following the manual as a user.

**How it showed.** A module was included again just after a dump of 10 s was accepted. The dump's last 5 s still listed it as `excluded`, while live time called it live.

**Likely cause,** by reading. `DumpStage` fixes the exclusions at the dump's acceptance.

**Test.** `test_an_accepted_dump_gets_every_sample.py::test_a_module_that_is_included_during_a_dump_is_in_the_rest_of_it` is expected to fail.
