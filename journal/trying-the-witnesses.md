# Trying the witnesses on real processes

A model that wrote none of the cold start tried to break it, with the commands and the manual. It had read the code. The [model check](models.md#witnesses) came first.

| Trial | Size | Result |
|---|---|---|
| Folders and bookmarks that bae1f6b left | 16 stories, each after `down` and after a power cut | All kept their records. Only a foreign folder and two disks that were lost in a crash asked for `salvage`. |
| Operators' mistakes | 22 stories | Five of the finds below |
| Random lives on four or five hosts with folders of their own | 10 seeds of 80 to 90 s | No record was lost, and no plain start asked for an operator |

The stories of the upgrade include a salvage, a restore, a new beginning, retired nodes, a stand-in and 18 starts. A random life mixes runs, five ways of stopping,
crashes during a start, lost disks and hosts, retirements, restores and new beginnings. Three seeds ended early: one at the first find below or so it seems, since it passed after that fix,
one because a node that was reinstated from another machine stayed left out by its marker file, and one by a fault of the script.

## What it found

| Find | Cause | Test |
|---|---|---|
| The cause of a doubt changed every second, and a plan could say that no page was left while a running node had them | The search ended once the nodes in service had answered, so a retired one was heard by a race | `test_a_refused_folder_brings_no_abandoned_history_back` |
| **A restore as the manual gave it deleted the restored run,** if a node had been added since the backup | A plain `salvage` went on with that node's later history and its releases, and listed nothing as given up. The hint at `--from` came only with one of several causes. | `test_a_node_that_was_added_after_the_backup_does_not_delete_the_restored_run` |
| Empty folders beside a note that root owned began at run 1, with no alarm | A note that could not be read counted as none | `test_a_note_that_cannot_be_read_raises_an_alarm_and_is_not_taken_for_none` |
| A backup from before a new beginning gave run numbers again | Only another cluster seemed to be given up, although its notes named this one's later head | `test_a_backup_from_before_a_new_beginning_gives_no_run_number_again` |
| `up` waited out its time for swapped folders, or for a node that could read no page | It gave the cause only if all other nodes were ready | `test_folders_that_have_changed_nodes_stop_the_start_with_the_cause`, `test_files_that_cannot_be_read_are_not_given_up` |
| Two `salvage` commands with different choices both failed after 30 s | Each restarted the other's search | None on real processes |

The model could not have found the second. It takes every salvage for an operator's word, and does not ask whether the operator was told what it meant.

## What is left

- A restore after a plain `down` waits 10 s in `salvage`, although no decision can be ahead.
- After `salvage --from`, the monitor can show `data_lost` for the runs that were given up. It was gone after 5 s.
- With only two nodes in service, bae1f6b counted a retired node that was off as a lost disk. Now only the notes guard that case. If a replaced node's old disk returns, the other is lost,
  and every note goes back too, a leader starts on the old log, and the alarm comes when the third node does. That is within the limit of [231](bugs/231-disks-that-go-back-together.md).
