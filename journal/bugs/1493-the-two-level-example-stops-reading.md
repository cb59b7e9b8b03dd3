# The two-level example stops reading, and exits with 0

Status: fixed

**Found by** a model that wrote none of the code, trying the example.

**How it showed.** After an empty line it printed a traceback, left out all later candidates, and exited with 0. And it printed `saved` only when the next candidate came.

**Cause.** Lines were parsed on the reading thread, whose failure looked like the end of the input. The main thread waited for input with no limit.

**Fix.** The main thread parses them, skips empty ones, and looks for outcomes every 0.1 s.

**Test.** `test_the_example_answers_while_it_awaits_input_and_fails_on_a_bad_line`.
