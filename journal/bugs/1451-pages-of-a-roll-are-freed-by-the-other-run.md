# Pages of a roll that return are deleted once one of their two runs has them

Status: fixed

**Found by** a model that wrote none of the code, replacing three of five disks.

**How it showed.** Runs that overlapped at their rolls were archived with `--accept-losses`. The disks came back, and every record could be read. After the command was repeated for each run, in either order, up to 17 of about 350 records were gone for good.

**Cause.** The pages from a roll to the old run's end belong to both runs' volumes, and a run's readers look only in its own. The first command ended the sparing of those that had been given up. The second then called them lost, and had the packs deleted that they name.
Nor was a lost page spared at all if the other run had been archived with it before.

**Fix.** A page that was given up is freed only by a run that it alone names, in its state and in its events. The command and the archivers read it to tell, and one that they cannot read stays.
A run's first accepted loss spares all of its lost pages, whoever else has archived them.
The first rule listed the ways in which a page is shared, and missed one, as another such model showed: a run's first volume can begin with lost pages of the run before, which pass for idle ones.

**Not chosen.** To free such a page once both runs have it needs a list for each run in the log, and so another format.

**Cost.** Shared pages that come back stay on the disks for good, with no alarm. So do idle ones between two runs that only the later run's volume has, and both kinds if they were still there at the upgrade from 2f0afab. The later run can go on listing pages of the earlier one as lost.

**Test.** `test_pages_of_a_roll_that_return_give_both_runs_their_records_back`, in both orders and with the later run archived first. The finder's script holds in both orders and across the upgrade, though which pages it loses is chance.
`test_so_do_those_from_before_a_roll_with_which_the_next_runs_volume_begins` and `SharedPages` have the second part. Two earlier forms of that test passed without the fix, since they left pages of the first run.
