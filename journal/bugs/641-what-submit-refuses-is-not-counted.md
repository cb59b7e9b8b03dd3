# What `pluck submit` itself refuses is not counted

Status: open

**Found by** a model that wrote none of the code. The page stayed green while `pluck submit` refused 3,000 decisions as invalid. The source is told of each.

**Cause.** Those lines never reach the leader, and no message tells it of them.

**Test.** `test_lines_that_submit_refuses_are_counted` is expected to fail.
