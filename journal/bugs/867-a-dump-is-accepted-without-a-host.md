# A dump is `accepted` although one host has no order

Status: fixed

**Found by** a model that wrote none of the code, which tested the clients' record against the promises.

**How it showed.** A readout process was frozen. The dump was `accepted` 7 s before it was back, and lacked 2.4 s from after that answer.

**Cause.** A node that was given up counted as if it had the order.

**Fix.** It counts so only once the window is over, when there is nothing left to promise. The other hosts write all the same. Waiting for `saved`, as an ordinary trigger does, would keep `--no-wait` for hours of draining.

**Test.** `Dumps.AreNotAcceptedWhileAHostThatIsGivenUpLacksTheOrder`.

**Cost.** Beside a dead host whose links are not excluded, `accepted` comes only at the window's end.
