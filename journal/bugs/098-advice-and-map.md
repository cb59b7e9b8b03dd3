# The page gives conflicting advice, and calls stalled modules live

Status: fixed

**Found by** a model that wrote none of the code, using the web page in a browser.

**How it showed.** With a storage node frozen, one alarm said "Restart the node" and the next "Stop no storage node". With an etcd node frozen, the shift guide blamed the network. With all links of a readout node stalled, the map called their modules live.

**Cause.** Each kind of alarm has one fixed advice. A frozen etcd member is `node_trouble` and not `node_silent`. `module_state` knows nothing of stalled links.

**Fix.** The advice says to stop no node that answers, and the guide says to restart the etcd node. The leader's status names the modules that have an outage, and the map shows them as stalled.

**Test.** `test_true_advice.py`.

**Cost.** One more field for each module in the leader's status.
