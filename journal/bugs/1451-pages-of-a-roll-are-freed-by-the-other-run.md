# Pages of a roll that return are deleted once one of their two runs has them

Status: fixed

**Found by** a model that wrote none of the code, replacing three of five disks.

**How it showed.** Runs that overlapped at their rolls were archived with `--accept-losses`. The disks came back, and every record could be read. After the command was repeated for each run, in either order, up to 17 of about 350 records were gone for good.

**Cause.** The pages from a roll to the old run's end belong to both runs' volumes, and a run's readers look only in its own. The first command ended the sparing of those that had been given up. The second then called them lost, and had the packs deleted that they name.
Nor was a lost page spared at all if the other run had been archived with it before.

**Fix.** A page that was given up stays spared if it is shared: if a later run had begun, an earlier one was still stopping, or it has another run's events. The command and the archivers read it to tell, and one that they cannot read stays.
A run's first accepted loss spares all of its lost pages, whoever else has archived them.

**Not chosen.** To free such a page once both runs have it needs a list for each run in the log, and so another format.

**Cost.** Shared pages that come back stay on the disks for good, with no alarm. So do those that were still there at the upgrade from 2f0afab. An idle page just after a run's end can still go with the next run's command, so that the earlier run lists it as lost, though it has nothing of that run.

**Test.** `test_pages_of_a_roll_that_return_give_both_runs_their_records_back`, in both orders and with the later run archived first. The finder's script holds in both orders and across the upgrade, though which pages it loses is chance.
