# `data_lost` shows for a moment after `salvage --from`

Status: open

**Found by** a model that wrote none of the code, trying restores.

**How it showed.** After `salvage --from`, the monitor showed `data_lost` for runs that had been given up. It was gone after 5 s.

**Cause.** Not traced.

**Test.** None yet.
