# The waits for room of one burst add up

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** One of two disks took 0.2 s to allocate. A client sent six ever larger triggers and then a timely one, which went unclaimed for 1.5 s and was saved without its oldest samples. 2fe2898 saves it whole.

**Cause.** The limit of [197](197-waiting-for-room-loses-samples.md) held for each wait by itself, and a client's decisions wait behind each other.

**Fix.** A wait that soon follows another goes on from it: it begins with that one's length, less the time between them.

**Test.** `test_waits_for_room_do_not_add_up.py`.

**Cost.** The later triggers of such a burst are taken while the nodes are still allocating, as a single one is after 0.3 s.
