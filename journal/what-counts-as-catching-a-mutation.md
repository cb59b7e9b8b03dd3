# What counts as catching a mutation

**The problem.** A run of the CI died in `mutate.py`, with no total. The first guess was a mutation whose file had moved. The log showed a full disk: a temporary folder could not be made, and only `ValueError` was handled.
What had filled the disk is not known. A model that wrote none of the code also found that any crash counted as a catch, that a failing seed had no control, and that nothing had a time limit.

**The rule.** Each entry names its catcher. That must fail twice, the second time alone, and pass without the mutation. A hang, a kill, or a failure outside any test is an error. Every error is one mutation's verdict, and the others go on.

**Choices.**

- Mutants were compiled at `-O1` and the control at `-O2`. Building a control for each would double the cost, so mutants now get the build's own options. Their folders have fixed names, so ccache serves later runs. They are stripped, to take less of the disk.
- A catcher among the random seeds is named by its checker and not by its number, since any change alters the seeds' course.
- Most catchers were written in by the search, which takes the first test that fails. Nobody has judged whether each is the test that is meant for its rule.

Each stage of the CI now prints the disk's free room.
