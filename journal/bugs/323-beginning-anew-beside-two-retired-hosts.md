# Beginning anew gets no leader beside two nodes that were retired on two machines

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Two of five storage nodes were retired, each on its own machine. After `down`, emptying the folders in service, and `up`, no leader started, 3 times of 3. Nothing was lost.

**Cause.** A supervisor repeated a retirement only if every other node was empty or noted as retired on its own machine (`are_the_others_empty` in `launch/retirement.cpp`). Each machine has only its own note, so each waited for the other's node.

**Fix.** A silent node is also passed over if the latest bookmark of the others lists it as retired. A supervisor still speaks only for the nodes that it has notes of, so the start waits until every retirement has been repeated. By reading, two nodes on two machines that both still drain keep the start in doubt, since both answer and hold blobs.

**Test.** `test_beginning_anew.py`.

**Cost.** None.
