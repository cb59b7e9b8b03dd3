# 1611: a roll-back just after `pluck apply` ended the link processes

`apply` waited only for hosts with a stale node. A data host learns of new admission settings up to 5 s later. If the supervisor of 972fa891 starts meanwhile, it finds that its copy is not the leader's, and restarts all of the host's processes, links included (against C6). The manual's roll-back begins with an `apply`, so a script could meet this. A model that wrote none of the code reproduced it by holding that host's supervisor back.

`apply` now returns once every host that answers has the file. After 10 s it names a host that has not, and still succeeds, since the settings are in use. With `--no-restart`, or for the selection alone, it does not wait.
