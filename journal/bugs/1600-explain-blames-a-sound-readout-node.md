# `explain` blames a sound readout node

Status: fixed

**Found by** a model that wrote none of the code, trying release 972fa891 as a crew would.

**How it showed.** Only a builder was frozen for 0.55 s, and `explain` said that the trigger had waited for readout-0.

**Cause.** The log has no entry for who was slow, and the sentence named the only node that it could work out.

**Fix.** It says that the log does not tell, and names the readout nodes and builders on the way alike. Logging who was slow would cost each record bytes.

**Test.** `test_a_trigger_that_waits_is_explained_before_and_after_it_is_saved`.
