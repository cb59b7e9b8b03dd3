# One bad block hides a whole run from `list` and `export --archive`

Status: fixed

**Found by** a model that wrote none of the code, which tested the fix of bug 840. That fix caused it, so no release has it.

**How it showed.** One block of one volume answered `EIO` for good. Of 400 records `export --archive` gave none, whether the block was in the packs, the pages or the manifest. Before, it gave 400, 391 and 305.
`list` gave none in the last two cases.

**Cause.** The scan of the log and the exporter go on only past a loss, and a read error no longer was one. One word had answered two questions: whether a reader may go on without the data, and whether the data is gone.

**Fix.** A file's own error still says nothing of a loss. A reader that has a folder and no cluster passes over `EIO`, `EBADMSG` and `EUCLEAN` as it does over damage. It warns once of each file, lists what that cost, and exits with 1.
It still fails at once if no file of that kind in the run can be read, since then the server is out.

The archiver, `release` and the log never read in that way. An export does replace its files, but keeps the old one whenever the new one lacks anything, and a repeat fills in what can be read again.

A third kind of error would have had to be taught to every scan and cache, which the archiver shares with the readers. Choosing where the folder is opened leaves them as they are.

**Test.** `tests/cluster/test_bad_blocks_in_archives.py`.

**Cost.** In such a reader's output the gaps have the reason `lost`, as do those of a missing volume. Each failed read costs a few small ones, which tell a bad block from an outage.
A reader that goes through the cluster still fails with the system's error if neither folder gives a blob and one of them cannot be read.
