# Idle connections shut peers out, and took a node's descriptors

Status: fixed

**Found by** a model that wrote none of the code, following up leads, and by another testing the monitor.

**How it showed.** With 8,600 silent connections to a readout node, restarted builders could not reach it, and accepted triggers lost samples. With a limit of 1,024 descriptors, storage nodes could open no file, and a search ended the monitor.

**Cause.** A node dropped the newest connection once 8,192 were in their handshake, whatever its limit of descriptors. Asio throws if it cannot make its own descriptors, and nothing caught that.

**Fix.** `net/strangers.h` keeps them to a quarter of the descriptors. A new connection always gets in, and pushes out the oldest of the largest crowd, by address and by whether they have greeted. Making a client without descriptors is an error, and no exception. etcd's own ports are not covered by this. The finder's script for the monitor waits until idle connections have used up all descriptors, which no longer happens, so the test lowers the limit instead.

**Test.** `test_strangers.py`, all three.

**Cost.** Reasoned: none for open connections. If more peers dial at once than a quarter of the descriptors, some dial twice.
