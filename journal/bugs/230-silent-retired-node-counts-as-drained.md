# A retired node that is away for a moment counts as drained

Status: fixed

**Found by** a model that wrote none of the code, reading the fix of bug 142.

**How it showed.** A retired node still had packs to hand over, and its partners lost their copies of them. It was then killed. Its note was removed, the next
`up` left it out, and those packs read as lost.

**Cause.** The fix of bug 142 took any absent node for drained once the others counted no single copies. They cannot count what only it has.

**Fix.** That now holds only for a node that was not at work when `retire` ran. Any other must say itself that it is done. If it dies first, repeating
`retire`, as `up` then advises, gives it up.

**Test.** The last test of `test_sick_retired_nodes.py`.

**Cost.** A node that dies for good while it drains takes a second `retire`.
