# UTC times ignore the clock offset

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** With `clock_offset_s = 37`, `list --at` with a UTC time gave the record of 37 s earlier, and `dump --at` missed its burst.

**Cause.** A date and time was taken as detector time, and detector time was printed with a `Z`.

**Fix.** A date is on the hosts' clocks, wherever it is given or shown: in commands, in Python and on the web page. Nanoseconds stay detector time.
Commands keep the text of a time until they know what they read. An archive's offset is in the configuration that each volume's manifest already had, so nothing stored has changed.

Converting only where there is a configuration was rejected: a date that `list` printed would then have found another record with `--archive`.
A changed offset is [1380](1380-a-changed-offset-moves-earlier-dates.md).

**Cost.** Whoever added the offset to dates by hand must stop. A command with `--archive` opens the folder once more, for one manifest. Python does so only for a query with a date.

**Tests.** `test_dates_are_utc.py`, and two in `query_text_test.cpp`.
