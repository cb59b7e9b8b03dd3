# The C++ `read_records` gives a short list of gaps as a success

Status: fixed

**Found by** a model that wrote none of the code, trying to break the fix of bug 1361.

**How it showed.** With a dump's volume on tape, it gave 262,144 of about 400,000 gaps, and succeeded.

**Cause.** That fix made the check in Python's readers, the follower and `list`, but not in the C++ call.

**Fix.** It gives all records and then fails, as for other losses. `Losses` has no place for this, so a caller that collects them must look at `has_more_gaps`, as the manual now says.

**Cost.** As for bug 1361.

**Test.** `Reader.GivesAllRecordsAndThenFailsIfADumpsListOfGapsIsShort`.
