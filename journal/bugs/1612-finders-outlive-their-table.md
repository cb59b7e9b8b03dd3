# 1612: finders ran on after `[hits]` was removed

Only a supervisor that had started with finders ended them. If the table was removed while the host had no supervisor, the next one knew of none, and they searched the rings until `pluck down`, unseen by `pluck nodes`. A model that wrote none of the code found it.

A supervisor now ends the holder of a finder's lock beside any of its readout nodes, if the configuration has no such finder.
