# Pictures that wait for storage block the page

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and the monitor.

**How it showed.** With the storage nodes frozen, eight rows of the list were clicked. For over 39 s the page said "the
monitor node does not answer", and its alarms stood still, while the monitor answered others at once. A reload waited 54
s. Three clicks do no harm. A search took 10 s then, not 2.

**Cause.** The fix of bug 96 aborts an overtaken search, but `getPicture` (`monitor/web/api.js:73`) has no signal. Each
picture waits 10 s in turn, and six take all of the browser's connections.

**Fix.** The page gives up its last request for a picture when it makes another, as it does for searches. The monitor still works through the few that it has taken, and refuses more with a true message.

**Test.** `test_waiting_pictures_do_not_block_the_page.py`.

**Cost.** None.
