# Lost packs are gaps

## The problem

With one pack destroyed, 88ce916's `export` of the run failed and printed no summary (`test_a_lost_pack_costs_only_its_own_samples`).
Nothing raised an alarm either, since repair starts from a copy.

## What a reader gives

Leaving out each record that touches a lost pack is simplest, but a wide record lies in many packs, and one would cost them all. So a
stage before the sample reader reads a record's indexes, and lists what only a lost pack had as missing, with the reason `lost`. It has
to come before a large record is cut into slices, since an export writes a record's gaps with its first slice.

Damage inside a pack may show only in the middle of a record. The nodes then give up their copies, and the reading is repeated.

`get --json` prints such a record only with `--with-damaged`. The first version always did. But a saved record never changes, and
a script that ignores the exit status would have got two different records under one number. An export keeps them, since it may become
the only copy, and names them in its manifest.

## Release

Refusing for ever would pin the disks, and releasing silently would delete what an old disk could still make whole. So it takes
`--accept-losses`. Even then it refuses a copy that lacks something which has come back.

## The alarm

| Option | Why not |
|---|---|
| Storage nodes remember what they gave up | A wiped node, or one whose files went while it was down, remembers nothing |
| The leader or a standby audits the log | Decoding the log would share the thread that must not look dead |
| An audit without end | It would be idle traffic that grows with the log |

The monitor audits on a thread of its own, and only after a storage node has restarted, lost a copy or been retired. After two of three
disks were wiped under a run of 100 records, the alarm named 32 packs within 0.8 s of the restart, and `list` gave all 100 records.
At its pace of 16 MiB/s the audit of a large log takes long: by calculation, 2.3 hours for a day at 20 kHz, and more where packs are many.
It reports as it goes. It has not been measured at that size.
