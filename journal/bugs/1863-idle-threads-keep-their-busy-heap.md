# Idle threads keep the heap of a busy spell

Status: open

**Found by** a model that wrote none of the code, reading `HeapGear`. It was not measured.

**How it would show.** After a high rate, a trigger node keeps up to 16 MB more for each of its threads that has had no work since. That does not grow with further spells.

**Cause.** While the node is busy, each arena may keep 16 MB at its end. Calm lowers that bound, but glibc applies it only when a block is next freed in that arena, and `malloc_trim()` leaves the ends of all but the first.

**A possible fix.** When the calm begins, have each thread take and free a block of 128 KiB.
