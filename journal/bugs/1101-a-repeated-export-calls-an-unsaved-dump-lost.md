# A repeated export calls an unsaved dump lost

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** An export was made while earlier volumes were on tape, and repeated once they were back. It called a healthy, unsaved dump lost, and later put it into a file with 40 other records.

**Cause.** A file grows back over records that have returned, unless there is a dump among them (887). That search skipped unsaved triggers.

**Fix.** It includes them.

**Test.** `test_no_file_grows_over_an_unsaved_dump_when_earlier_volumes_return` in `test_whole_answers.py`.

**Cost.** None that was seen.
