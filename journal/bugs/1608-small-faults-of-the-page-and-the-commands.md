# Small faults of the page, the commands and the package

Status: fixed

**Found by** a model that wrote none of the code, trying release 972fa891 as a crew would.

| Fault | Fix | Test |
|---|---|---|
| `live-demo` signed the open page out at each lap | It keeps the credentials | `test_the_live_demo_goes_on.py` |
| The page showed an archived run as stored for a minute | It reads the runs again when one is archived or released | `test_the_crew_is_told.py` |
| At 1,280 pixels the list of records hid its mark for gaps | The mark sticks to the right edge | The same |
| `exclude --module 4-7` was refused | `exclude`, `include`, `trust` and the filter `--module` take ranges | The same |
| The manual lacked the history's kind `begin` | It has it | None |
| systemd may delete a farewell note after 30 days | The package has a rule that keeps them | None |
| A reader's worker seemed to have no version | Its command's name is one, and a reader whose worker does not start reads by itself. But the calls were encoded as the newest version, which is now the stored one. | `FolderWorker.ItsCommandNamesTheBytesThatItSpeaks` pins the bytes |
