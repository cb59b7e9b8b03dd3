# Retiring a dead node turned an unknown count into a false 0

Status: fixed

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** One node lost its disk, a second went down, and the first was retired. `single_copy_blobs` fell to 0 while
22 packs had their only copy on the second. Replacing that one, as the manual then allows, lost them.

**Cause.** With one node silent, `status` trusted its last word to each other node: "you have all that I expect of you". That
said nothing of the blobs that it shared with the retired node, and `status` did not count a retired node as silent.

**Fix.** The word now comes with the list of retired nodes that it was given under, and only once every blob of the sender has a
partner that counts. It covers the sender only while that list is in force. `status` also requires each witness to have heard
of the retirement.

**Test.** `test_retiring_a_dead_node_does_not_hide_what_it_shared_with_a_silent_one`, and
`TrueCopies.ASilentNodeIsCoveredOnlyIfItHadMovedWhatItSharedWithARetiredOne`.

**Cost.** `Compare` has a new field. If a node is retired while another is silent, the count is null until that one is back or
retired too, even where 0 would be true. Reasoned: after a retirement every node greets all the others twice more.
