# A loss cannot be accepted once its volume is deleted

Status: open

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** With a volume that lists a lost page gone from both folders, `pluck archive --accept-losses` refuses, and no later page of the log is freed. It works once the volume is back in one folder. If all volumes are gone, `runs` also says `stored` of a run that cannot be read.

**Cause.** Accepting frees what the storage nodes still have of the volume, so the command must see a copy. The log no longer has the volume's bounds, from which it could be written again.

**What is left.** Keep the bounds of such a volume in the log until its loss is accepted. That changes the page's format. There is no test yet.
