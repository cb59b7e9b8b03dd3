# Beginning anew ends in `log_end_unknown` if `retire` was typed on another machine than the node's

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** On three servers, `retire storage-2` was typed on the first while the node worked on the third. After `down`, emptying the two folders in service, and `up`, no leader started, 3 times of 3. The alarm advises `salvage`, which would go on with the old log. Nothing is lost. With `retire` typed on the node's machine, the next run is run 1.

**Cause.** The node's machine has no `.retired` note, so it starts the node on its old folder. `was_left_on_purpose` (`launch/retirement.cpp`) ends such a node only if it has the note, and the other machine repeats the retirement only for a silent node.

**Fix.** Nothing infers a fresh start any more. Under [the new rule](../witnesses.md) the operator says `pluck salvage --empty`, which gives up the retired node's log by name, wherever `retire` was typed, and takes the retirement from the hosts' notes.

**Test.** `test_beginning_anew.py`.

**Cost.** Beginning anew takes one more command.
