# `submit` exits with 0 though added lines were not sent

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** While a file played, it was saved with one more line by a rename, as editors do. The line was not sent. `submit` warned, but exited with 0 where the manual says 2.

**Cause.** `play/player.cpp` failed only if the open file had grown. For a file that was written anew it only warned, which is all that the manual of 2f0afab promised.

**Fix.** At its end `submit` compares what the name now leads to with the checksums of what it played, and exits with 2 if they differ. So it no longer matters how an editor saves. Saving the same text is no change.

**Cost.** A script that puts the next batch under the same name while one plays now gets the status 2. A changed file is read once more.

**Test.** The two tests of an editor in `test_commands_say_only_what_holds.py`. `test_changing_file.py` demanded the status 0 for a replaced file, and now demands 2.
