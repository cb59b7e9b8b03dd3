# The gate on versions

**The problem.** A cluster must be upgradable node by node, and able to go back. Opening version 6 showed how little kept that true: with no other change, stamps, notes and hosts' copies called themselves version 6, which 972fa891 takes for none, and each Submit was decoded and encoded again on its way to a page. The golden tests showed the first, and reading `inbox_item.cpp` the second.

## What is stored

| Option | Verdict |
|---|---|
| Pass the cluster's format to each writer | Not built. Dumps' orders, manifests, pack indexes and ring identities name no version of the codec, so a reader could not tell. |
| Pin all of it to version 5 | **Chosen.** No stored schema has changed in 6. `encode` has lost its default, and a golden test fails if one of them gains a field. Only a page's header and a host's copy carry the format. |

## What is spoken

A node has to know the format before it has met a leader, and the greeting may not change.

| Option | Verdict |
|---|---|
| No gate, since connections agree on a version anyway | Two new nodes would use new messages in a cluster that must be able to go back. Each new message would need an argument that it leaves no trace. |
| Learn it from peers' greetings | One blank host that takes the cluster for new would raise all others. |
| Only diallers hold back | `apply` could speak 6 to raise the format. But every client would have to know the format, and one without a copy does not. |
| Nodes hold back, by their host's copy | **Chosen.** Clients offer all that they know. The copy's version was already in its envelope, so no field is new. |

Two things follow. The command that raises the format travels in version 5, so the leader reads the key from the logged text. And a greeting no longer shows what a program could speak, so nodes tell that in their `Setup`, which `apply` asks for.

## What is left

- A host with no copy, started while no trigger node answers, cannot tell a new cluster from an old one. It offers 6 until the first leader's word, and then [restarts its nodes](restarting-within-a-run.md). It stores nothing that 972fa891 cannot read, and never raises an existing log. Guessing 5 from a note or a storage folder was rejected: a restored cluster of format 6 would stay slow for good, with nobody to tell it.
- The tests of states that only the bugs of 2f0afab leave behind still build that release. Folders of those states would be quicker.
