# Each Python query reads the whole log of a run that a salvage cut short

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the tools.

**How it showed.** In a run of 200,000 records, `records(1, Query(triggers=[1]))` took 17 ms. After a `salvage` it took 180 to
600 ms each time; before the fix of bug 181 it still took 18 ms. By extrapolation, after an hour at 20 kHz each query takes over
a minute.

**Cause.** `RecordStream::note_lost_tail` (`python/record_stream.cpp:51`) calls `lost_tail(1, ...)`, which reads every record
from trigger 1, whatever was asked for.

**Fix.** The search starts after the triggers that the run's last page with an event had counted. The query's own scan names what is lost among
those. Starting after the last record given, as was suggested, would still read the rest of the run for a query by key or time.

**Test.** `test_python_finds_one_record_of_a_salvaged_run_at_once.py`.

**Cost.** None.
