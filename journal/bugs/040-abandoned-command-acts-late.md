# A command from the page acted however late

Status: fixed

**Found by** a model that wrote none of the code, testing monitoring and access.

**How it showed.** Pause was pressed while the monitor was frozen, and the browser closed. When the monitor woke 40 s
later it paused the run, after a later `run resume`.

**Cause.** The request named only the run, and waited in the monitor's socket.

**Fix.** The page first asks for the monitor's steady clock, after any confirmation, and sends that reading with the
command. So it sends nothing to a monitor that does not answer. The monitor finds a leader, and then refuses a command
that is over 5 s old. Looking whether the connection has closed would not do, since a browser that is left open waits as
long.

**Test.** `tests/cluster/test_late_page_commands.py`.

**Cost.** Reasoned: two more round trips for a button. A command is refused if no leader answers in 5 s, where it waited
10 s.
