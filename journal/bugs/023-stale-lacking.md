# A reader believed an old "I lack it"

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories.

**How it showed.** Storage nodes were replaced in turn, as the manual says. A `get` that ran meanwhile called 18 of 40 records lost, though each always had a copy.

**Cause.** A node's "no" was final for a search. The first node said it before repair refilled it, and the second after its own replacement.

**Fix.** Once all have said "no", all are asked again. A connection that closes voids that node's answer and the second round. The search for the page before a lost one had the same mistake, and asks twice too.

**Test.** `test_false_losses.py::test_a_reader_believes_no_answer_from_before_a_repair`, and `Reading.BelievesNoAnswerFromBeforeARepair`.

**Cost.** Reasoned: twice the questions for a blob that is really lost, and none for others.
