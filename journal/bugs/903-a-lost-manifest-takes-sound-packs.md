# A lost manifest of a dump takes sound packs with it

Status: open

**Found by** a model that wrote none of the code, testing dumps.

**How it shows.** [Bug 620](620-a-lost-head-costs-a-hosts-part.md) gave a host's last manifest a twin. With every copy of both destroyed, that host's whole part still reads as `lost`, though its packs and earlier manifests are whole.
A lost earlier manifest costs the packs that it names. `--accept-losses` then deletes them.

**Cause.** Readers and the archive reach a dump's packs only through its manifests.

**The fix to try.** The names of a dump's blobs can be listed, and each pack has its own index. Go by those, and never delete a pack that can be read. No attempt has been made.

**Test.** `test_a_lost_head_and_twin_cost_no_earlier_samples`.
