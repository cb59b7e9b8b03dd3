# Times that no link repeats are marked as a second pass

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** A readout host was set back by 60 s while its links kept their own time. Later they were silent for 5 s. A window from a second before the silence was then saved as incomplete, with a `link_gap` of one sample that the link had sent and never repeated. Before the fix of [32](032-same-window-differs.md) it was complete.

**Cause.** Once the links have stalled, the node's clock is the host's again, so the reuse mark falls. `ReuseMark::note_repeats` then marks all that the links would repeat if they followed the host, whether they do or not.

**Fix.** The mark does not fall, and nothing is marked, while every link is either silent or writing beyond the mark. The first try asked only for silence, and failed: for one look after the links return, the node's clock is still the host's.

**Test.** `test_a_silence_under_a_set_back_host_repeats_no_times.py`.

**Cost.** Reasoned: links that come back from a silence at their host's earlier time wait 0.5 s for the mark. If one link of a node does go back, the times of all its links are marked.
