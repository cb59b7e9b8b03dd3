# `salvage --from` a restored folder without a bookmark took the later history

Status: fixed

**Found by** a model that wrote none of the code, as a lead from reading the fix of bug 943. That fix caused it, so no release has it.

**How it showed.** Five data hosts were restored, and the control hosts were missed. One restored host had lost its bookmark, and had gone down last. `salvage --from` that node gave up no folder,
and so would have gone on with the later history, which had released the restored run.

**Cause.** A folder is known to have gone back by its bookmark. One without, whose stamp lay beyond the others', was taken for a folder of the later history.

**Fix.** Beside a rift, a named folder that has no bookmark and is behind another counts as restored. That choice deletes nothing, and the plan lists the folders that it gives up.

**Test.** `test_a_restored_folder_without_a_bookmark_stands_for_the_backup`. Two earlier forms of it passed without the fix. They let that node run in the later history, whose pages may then show that it has gone back.

**Cost.** None.
