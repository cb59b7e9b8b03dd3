# 1613: `pluck restart` ended a storage node while another's host was off

A model that wrote none of the code froze one of three storage hosts, and raised the quota. Once repair had left no single copy, the restart ended storage-0, although the alarm said to stop no storage node that answers. Saving then had one disk, for as long as that node took to start, or for good with a bad program.

Partners vouch for one process of a node, so the new one could not answer for what it shared with the silent host. Single copies were "not known" from then on, and the restart waited 60 s with the advice to repeat it once there were none.

A storage node now goes only while no other is absent without being retired. That costs little, since the restart could never get past the first one.
