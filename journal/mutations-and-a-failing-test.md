# A failing test catches every mutation

One pass of `mutate.py` was made while four tests failed, and six new mutations counted as caught that no named test caught. All six now have tests of their own.

`mutate.py` now runs each named catcher without the mutation too, and fails if that fails. A seed that fails by itself still counts as a catch, but ctest runs the same seeds.
