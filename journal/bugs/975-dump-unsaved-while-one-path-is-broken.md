# No dump is saved while one path between two data hosts is broken

Status: fixed

**Found by** a model that wrote none of the code, recording clients' requests under faults.

**How it showed.** Two of four data hosts were cut from each other. A dump stayed unsaved for all 101 s of the cut, and was saved 0.1 s after it. The alarm blamed a storage node that was "down or full". With that node dead instead, it was saved after 30 s.

**Likely cause.** The readout node counts copies over its own connections (`ShareCensus::with_two_copies`). The last manifest's twin goes to a third node, whose partner it cannot reach. Those two reach each other, so repair never moves that copy.

**Fix.** The readout node also asks through the storage nodes that it reaches (`AskShareVia`). The answer is still the holder's own, and as fresh.
Moving the copy was rejected, since the old partner would show it again and be taken back. So was a holder's word for its partner, which may be seconds old.

**Test.** `test_a_dump_is_saved_while_two_data_hosts_cannot_reach_each_other`, and `Scenario.ADumpIsSavedAlthoughItsWriterDoesNotReachThePartner`.

**Cost.** Two new messages, which are sent only while a storage node gives no answer.
