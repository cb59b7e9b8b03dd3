# An export with a selection names a loss for good

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the operator's tools.

**How it showed.** A page was lost, and `export --type` named its record as lost. The page came back, and the run verified.
The record was of another type. Every repeat still exited with 1, said that no storage node has a copy of it, and kept it
under `lost` in the manifest. A new folder gets the same file and no loss.

**Cause.** `review_losses` (`export/export_folder.cpp:101`) forgets a lost record only if it lies in a file's range or after
the last file. One that lies before a file joins its range only if it is selected.

**Fix.** A repeat looks up the lost numbers before and between its files, and forgets those that are back and not selected.

**Test.** `test_a_selected_export_forgets_a_loss_that_is_over.py`.

**Cost.** None.
