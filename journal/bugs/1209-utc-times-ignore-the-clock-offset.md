# UTC times ignore the clock offset

Status: open

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** With `clock_offset_s = 37`, `list --at` with a UTC time gave the record of 37 s earlier, and `dump --at` missed its burst.

**Cause.** A date and time is taken as detector time. The manual now says so, which is no fix.

**Test.** None yet.
