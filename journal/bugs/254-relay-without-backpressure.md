# A standby queues all that a relayed client sends

Status: fixed

**Found by** a model that wrote none of the code, reading it.

**How it showed.** A client that was cut from the leader sent 50 MB of decisions, and the leader's link took 20 Mbit/s. The standby grew by 51 MB. It would take up to 384 MB for each of 64 clients, and then close the connection.

**Cause.** The relay read from its clients whatever was still unsent towards the leader.

**Fix.** It stops reading from a client while over 1 MB waits for the leader.

**Test.** `test_relay_backpressure.py`.

**Cost.** Clients that are held back go on only once all of them have room.
