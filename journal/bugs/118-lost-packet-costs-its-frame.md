# A lost packet costs the good samples after it in its frame

Status: open

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** With packets of 8 samples, the loss of a frame's first cost the 56 samples after it too. They were listed. The losses after lost IP fragments ([real links](../real-links.md)) and after a step of a clock ([wrong clocks](../wrong-clocks.md)) were not tried again.

**Cause.** A frame's stamp has only a count of its samples, so it cannot describe a hole.

**Fix.** Not tried yet. Suggested: a mask of 64 bits for each frame, which changes the rings' format.

**Test.** Expected to fail: `test_doubtful_sources.py::test_a_lost_packet_costs_only_its_own_samples`.
