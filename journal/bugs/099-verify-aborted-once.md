# `verify` aborted once

Status: closed

**Found by** a model that wrote none of the code, running many readers at once.

**How it showed.** One `verify` in 900 ended with "terminate called without an active exception". 2,750 more runs did not.

**Cause.** Not shown. The only joinable thread that `verify` could destroy was that of a name's look-up, if `detach()` threw. With
`pthread_detach` made to fail by a preloaded library, `verify` printed just that message. In glibc 2.36 that call races with a
thread that ends at once: a program that only makes and detaches threads crashed once in 1.1 million detaches.

**Fix.** The likely cause is removed: the thread is created detached, and a look-up that gets no thread fails like any other and is
repeated. The abort was never provoked, so nothing proves that it is gone. It is closed because it has not been seen since.

**Test.** None, for the same reason.

**Cost.** None.
