# Packs that came back are deleted if the archive's folders have moved

Status: fixed

**Found by** a model that wrote none of the code, trying to break the fix of [1450](1450-a-returning-dump-of-the-run-before-is-deleted.md).

**How it showed.** A run's loss was accepted, its log was freed, and a lost disk came back. The folders were now at other paths. `archive --accept-losses` with those found "0 records", exited with 0, and had all the returned packs deleted.

**Cause.** The walk reads freed pages in the folders that the log names, so it met only holes. The guard of 1450 covered only dumps, and was waived where a page seemed lost.

**Fix.** A walk of an archived volume fails if it lacks a page that the volume has, or the record of one of its dumps. That alone would keep moved folders from ever being noted.
So the command first checks the new folders and notes them, which gives nothing up, and only then looks for what has come back.
That first kept the moved folders of a released run from being noted, as another such model showed. Such a run has no pack to gain, so its walk is not checked unless its volume lacks a page.
That exception was missed at first, and a page that came back then gave an empty supplement.

**Cost.** In that case it reads the folders twice. If a loss is yet to be accepted and its log is freed, or a released run behind one that stays lacks a page, the command refuses until one folder is where the log has it.

**Tests.** `test_a_pack_that_returns_is_archived_though_the_folders_have_moved`, and the two `test_moved_folders_…` beside it. The finder's script holds, with and without `[archive]`.
