# The page gives conflicting advice, and calls stalled modules live

Status: open

**Found by** a model that wrote none of the code, using the web page in a browser.

**How it showed.** With a storage node frozen, one alarm said "Restart the node" and the next "Stop no storage node". With an etcd node frozen, the shift guide blamed the network. With all links of a readout node stalled, the map called their modules live.

**Cause.** Each kind of alarm has one fixed advice. A frozen etcd member is `node_trouble` and not `node_silent`. `module_state` knows nothing of stalled links.

**Fix.** Not tried yet. Suggested: except silent nodes in the advice and in the guide, and give the map a state for modules with a stalled link.

**Test.** Expected to fail: both in `test_true_advice.py`. The guide's sentence has no test.
