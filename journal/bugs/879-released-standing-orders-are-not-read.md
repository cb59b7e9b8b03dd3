# The standing dump orders of 2f0afab are not read

Status: fixed

**Found by** a model that wrote none of the code, which audited the changes since 2f0afab.

**How it showed.** By reading, and then in a test with bytes from that release's encoder. A readout process that opened the release's hold area during a dump found no orders, and would have overwritten them and their claims.

**Cause.** A share's one time had become a schedule of three, ahead of the mark of version 5. No test had the earlier bytes.

**Fix.** The two new times are of version 5. A schedule of version 4 begins anew from the unwritten samples, since its time was by the host's clock.

**Test.** `StandingOrders.ThoseOfVersion4AreRead`.

**Cost.** None. The bytes of version 5 are as before.
