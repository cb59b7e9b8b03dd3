# A command that was sent again acted twice, and two starts both succeeded

Status: fixed

**Found by** a model that wrote none of the code, testing leads from the project's journal.

**How it showed.** When its answer was lost, a `pause` or `exclude` came again and undid another operator's `resume` or
`include`. Across a takeover two `run start`s printed the same number and exited 0.

**Cause.** A command had no identity. A repeat of a start or roll took anybody's run for its own, and other repeats were
simply carried out.

**Fix.** Each command has a random id, and the log's state has the ids of the last 16 that took effect, and their count.
A repeat that is listed succeeds and changes nothing; one that is not is carried out as new. A command also says how
many had been committed before it was first sent. If more than 16 have come since, a repeat fails with "it is not known
whether the command took effect". Forgetting ids by age was rejected, since a frozen client may repeat at any time.
Programs of 2fe2898 send no id, and their repeats are treated as before.

**Test.** `tests/cluster/test_racing_commands.py` loses answers and holds commands on their way.

**Cost.** Pages are written in version 3, which 2fe2898 cannot read, so standbys and readers must be upgraded with the
leader. Reasoned: about 80 bytes in each page, and a page for a pause or resume that changes nothing.
