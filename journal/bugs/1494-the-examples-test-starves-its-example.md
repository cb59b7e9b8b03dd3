# The two-level example's test starves its example

Status: fixed

**Found by** the test itself, twice in 15 runs on an overloaded machine. The example took over 60 s, so the test's own record came `too_late`.

**Wrong guesses.** A lost wake-up, or pacing that stays shut. By reading there is neither: a client with open peeks is stepped at least every 0.2 s, and a silent node gives up its part of the cap after 0.1 s.

**Cause.** In the second failure, 58 s passed before the first decision reached the disks. A Python script of another cluster, in the same session, stood still in the same minute.
Linux shares busy cores out by session. Each node has its own, but the example shared one with all tests and compilers. There, importing numpy once took 7.5 s, with 0.25 s of processor time and 6.7 s in the run queue.
In a session of its own it took 0.7 s just afterwards. The example was not traced while it stood still, so that it had this cause is an inference.

**Fix.** The product is unchanged. The example gets a session of its own, as the tests' commands do. The buffer is 120 s and not 60 s, since the test allows the example 90 s. It asserts all that it did.
