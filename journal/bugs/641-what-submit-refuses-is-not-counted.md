# What `pluck submit` itself refuses is not counted

Status: fixed

**Found by** a model that wrote none of the code. The page stayed green while `pluck submit` refused 3,000 decisions as invalid. The source is told of each.

**Cause.** Those lines never reach the leader, and no message told it of them. The libraries' own refusals were not counted either.

**Fix.** The client sends their number, as `OwnRefusals`. The leader counts and answers it like any refusal, so it is repeated after a takeover.

**Cost.** A client that ends just after such a refusal waits for that answer, for up to 1 s. If it has no leader then, they are not counted.

**Test.** `test_lines_that_submit_refuses_are_counted` in `test_history.py`.
