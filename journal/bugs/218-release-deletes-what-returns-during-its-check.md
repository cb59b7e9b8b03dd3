# `release --accept-losses` deletes samples that came back while it checked

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the tools.

**How it showed.** After a crash two disks were away, and a stopped run was exported with gaps. `release --accept-losses` began
while the end of the log was unknown. The disks came back during its check, a leader started, and the run verified whole. The
release then succeeded, and deleted samples that neither export had. If the disks return before it begins, it refuses. If they
stay away, it fails for want of a leader, so such a check can only end in a release after the cluster has changed. The test
pauses the command in place of a long check. 2fe2898 does the same; until the fix of bug 187, bug 187 prevented such an export.

**Cause.** `check_copies` (`export/release.cpp`) checks under a head without a place, and `RunControl::carry_out`
(`trigger/run_control.cpp:363`) takes that position for one that the lineage includes. A pack that returns during the check
under a running leader is deleted too (seen twice), since nothing looks at the losses again.

**Fix.** `release` refuses while the end of the log is unknown. After its check it looks once more at the files that list losses, and at the
numbers between the files. That alone was the first fix, and only moved the gap into the second look. So storage nodes now count the blobs that they
find in files, and a look counts only if no node has started, found a blob or regained its disk from before it until after it. The release is sent at
once after that, and is then what the operator asked for: `--accept-losses` is the word that nothing will come back later.

**Test.** `test_release_keeps_samples_that_return_during_its_check.py`.

**Cost.** With `--accept-losses`, files with losses are compared two to four times. One more metric, `found_blobs_total`.
