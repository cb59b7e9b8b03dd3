# A lost manifest of a dump takes sound packs with it

Status: fixed

**Found by** a model that wrote none of the code, testing dumps.

**How it shows.** [Bug 620](620-a-lost-head-costs-a-hosts-part.md) gave a host's last manifest a twin. With every copy of both destroyed, that host's whole part still reads as `lost`, though its packs and earlier manifests are whole.
A lost earlier manifest costs the packs that it names. `--accept-losses` then deletes them.

**Cause.** Readers and the archive reach a dump's packs only through its manifests.

**Fix.** Each manifest names all earlier ones. So if a head and its twin are lost, readers, audits and the archive ask the storage nodes and the folders for the last earlier manifest of that share, and go by that.
A lost head now costs what any other manifest does: its own packs, which are about a second of one host's links.

**Not done.** Those packs are not looked for. A pack does not say where its index begins, and one that no manifest names may be of an attempt that was given up. `--accept-losses` frees them, and they are among the losses that it names.

**Test.** `test_a_lost_head_and_twin_cost_no_earlier_samples`, which also accepts the loss and reads the archive.

**Cost.** One more field in version 5 of the search for a page.
