# A type with a share is `too_late` for the leader's queue

Status: fixed

**Found by** a model that wrote none of the code, reading the code against the manual.

**How it showed.** A decision that left the buffer in a long queue at the leader was `busy`, as the manual says, unless its type had a share. It was then `too_late`, which blames the sender.

**Cause.** The refusal went through the one for late backlogs, which spares those types.

**Fix.** It is `busy` for all types.

**Test.** `Overload.NorIsOneOfATypeWithAShareTooLate`.
