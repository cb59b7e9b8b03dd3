# 1841: `pluck retire --spare` was refused while a start waited

A file made a storage node spare after `pluck down`, and its host stayed off, so the start waited for it. That is what the command is for. But a trigger node that is searching tells nothing of the log's state, so the command took every spare to be in service. With any idle spare in the plan it was refused, and said that the idle ones might have both copies of some records.

It now takes the nodes that the start waits for, and looks again once there is a leader. It is still refused if two of those are out, and now also if the start waits for a node that is not spare.
