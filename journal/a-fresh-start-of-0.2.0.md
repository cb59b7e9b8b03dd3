# A fresh start of 0.2.0

A model that wrote none of the code tried the README in a clean Debian 12 root, and an upgrade from bae1f6b. It found no fault, but ran out of time before it had installed the package.

## From a clone

The root came from `debootstrap --variant=minbase`, with `make` and `git` added, and ran as a chroot in which packages start no services. It had a compiler cache. The commit was 2c6cac15.

| Command | Result |
|---|---|
| `make demo` | It installed what it needs, built, and saved and verified 19,781 records without a fault. |
| `make package` | It made `pluck_0.2.0_amd64.deb`. |
| `make test`, with only the unit, golden and smoke tests | It installed what it needs. All 50 tests of CTest and all 17 cluster tests passed. |

## Upgrading

Outside that root, bae1f6b saved two runs of 2,000 records, the second with a link excluded. After its `pluck down`, 3d7f0ba8 started on the same folder, with no other step.
The JSON of `get`, `list` and `livetime` was the same as before, byte for byte.

The tester then named an archive folder in memory, which `pluck archive` rightly refused. So these runs were not archived.

`test_upgrade.py` opens the stored folders of 88ce916, 2fe2898 and bae1f6b, and `test_archiving.py` archives them. The tester read both, and ran neither.
The latter compares keys and packs, but does not read those runs with `--archive`.

## Not run

`make live-demo`; the browser's tests, and those of the package, Python and the version beyond the smoke tests; installing the package; the manual's recipes; and the C++ examples.
