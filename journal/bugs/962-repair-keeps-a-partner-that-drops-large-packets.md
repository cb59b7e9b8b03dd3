# Repair never gives up a partner that drops large packets

Status: open

**Found by** a model that wrote none of the code, testing the storage disks.

**How it showed.** One of four storage hosts dropped incoming packets of over 1,400 bytes, as with a wrong MTU. A dump was not saved in 110 s. When that node came back empty, saved packs kept one copy, mostly with no alarm. With the host cut off altogether, both took about 35 s.

**Likely cause.** A large question times out after 8 s, and the node dials again (`partner_watch.cpp`). The first, small question on the new connection is answered, which ends the silence. So it never reaches the 30 s of `Repair::is_given_up`.

**Fix.** Not tried yet.

**Test.** `test_a_dump_is_saved_past_a_partner_that_drops_large_packets` in `test_sound_nodes_are_enough.py` is expected to fail. It shows the dump's half.
