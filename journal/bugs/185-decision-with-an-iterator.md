# A Python decision with an iterator is refused at its retry, though it was saved

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and the monitor.

**How it showed.** `Decision(..., modules=map(int, words))` was saved. Submitted again, the same object was `refused` as
`invalid`: the list is empty. An earlier tester saw this beside bug 84, whose fix covers only `Query`.

**Cause.** `iterator_from` (`python/from_python.cpp`) takes any iterable and uses it up, though the annotation asks for
a collection.

**Fix.** An iterator as a decision's `modules` or `hits` raises `TypeError`, before anything is sent. The annotations always asked
for a collection.

**Test.** `test_a_python_decision_can_be_submitted_again.py`.

**Cost.** A program that gave an iterator must now give a list.
