# A dump ignores `include`

Status: fixed

**Found by** a model that wrote none of the code, following the manual as a user.

**How it showed.** A module was included again just after a dump of 10 s was accepted. The dump's last 5 s still listed it as `excluded`, while live time called it live.

**Cause.** `DumpStage` fixed the exclusions at the dump's acceptance.

**Fix.** The page of an `include` adds the links to each open dump, from that moment to the window's end. The earlier part stays `excluded`, as live time has it.
The links need room and speed as a new dump would, or they could take what was promised to others. Without that they stay out of the dump, and the leader logs why.

**Test.** `test_an_accepted_dump_gets_every_sample.py::test_a_module_that_is_included_during_a_dump_is_in_the_rest_of_it` failed before. `AbsentReadouts.ThatAreIncludedAgainGiveADumpTheRestOfItsWindow` adds a takeover.

**Cost.** One field of each open dump. A dump all of whose links are excluded is still saved at once.
