# Followers wait for ever while the end of the log is unknown

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** `records(follow=True)` gave what was left of the open run, and then waited. So did `export --follow`.

**Cause.** They wait for the run to stop. But no head that follows an unknown end is accepted, since the run may have changed, so the wait could only
end in an error.

**Fix.** Both give what is left, and then fail and say why.

**Test.** `test_readers_of_a_lost_end.py`.

**Cost.** None.
