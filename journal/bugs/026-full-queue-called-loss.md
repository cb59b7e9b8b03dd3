# A full queue told retries that their page was lost

Status: fixed

**Found by** a model that wrote none of the code, following up leads.

**How it showed.** In a storage stall three clients played 600,000 old decisions each. 140 of 200 retries of saved triggers got the final `unknown`.

**Cause.** A decision whose page was out of reach waits in a second queue. When that was full it was judged at once, as if the page were lost. Nothing held the flooding clients back.

**Fix.** A client with much in that queue is not read from once the queue is a quarter full. If it fills all the same, the session is closed, and its client sends its decisions again.

**Test.** `test_false_losses.py::test_a_flood_of_old_decisions_in_a_storage_stall_makes_no_retry_unknown`.

**Cost.** Reasoned: while 64 MiB of decisions wait for unreachable pages, the new decisions of their senders wait too.
