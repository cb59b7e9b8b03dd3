# A readout node that failed to deliver moved the lead

Status: fixed

**Found by** the scenario `Limping.SoIsAHostWithWholeModules`, after pages had grown by a few bytes.

**How it showed.** A host dropped large packets. Its node had been given up, and yet more triggers were called `accepted`, which then waited for it.

**Cause.** Large messages blocked all of the leader's connections to that host, so the node also counted as silent. A standby had sent nothing large, still heard the host's builder, and took over. A new leader takes some seconds to find that a node fails to deliver.

**Fix.** The leader does not tell the standbys of the silence of a node that it knows to be failing. After a takeover for another reason, a few seconds of triggers are still accepted, and wait.

**Test.** That scenario, with seed 1.

**Cost.** If such a node dies, the next leader waits a buffer's length for it again.
