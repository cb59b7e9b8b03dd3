# The leader's port

## The problem

On 200 machines at 200 kHz the leader sent 280 to 400 bytes for each trigger, and the target is 150. A port of 113 MB/s is full at 280 to 400 kHz. Nobody had counted which messages those bytes were.

## The count

`bench-sequencing --array --rate R --seconds 2 --clients N` now prints it. These are bytes for each saved trigger of `mixed`, on 600 modules and 200 modelled hosts, with Pluck's frames but no packet headers.
It has no storage nodes, so their heartbeats are missing.

| | 200 kHz, 4 clients | 200 kHz, 256 | 1 MHz, 4 | 1 MHz, 256 |
|---|---|---|---|---|
| Pages, twice | 198 | 206 | 201 | 218 |
| Jobs | 17 | 18 | 14 | 16 |
| Answers | 5.5 | 10 | 5.0 | 6.3 |
| Keeps | 3.2 | 3.2 | 0.6 | 0.6 |
| All | 225 | 238 | 220 | 241 |
| With pages once, by subtraction | 125 | 135 | 120 | 132 |

The model's clients tag their decisions with small numbers. The client library's tags take about three bytes more.

**Wrong guess: the Keeps.** Each claim goes to ten hosts, so one Keep for a group headed the list of remedies. But recent frames are claimed whole, and a Keep has about 600 bytes. That would have saved 3 bytes.
Late decisions need exact claims, and were not counted here. Nor do we know what the rest of the 280 to 400 was. Those runs were overloaded, and a page that is late goes to a further node.

## The options

| Option | Verdict |
|---|---|
| Compress pages on the wire | Not built. It would have to reach 60%, which depends on the users' keys and hits, and it adds its time to every commit. |
| The second node passes the page on, and reports the third's answer | Not built. The leader judges a node's folder by its own connection to it. An answer that came another way could be from a node that has since restarted on a wrong disk. |
| The third node reads the page from the second's disk | Not built. It needs one message less, but pages bypass the cache, so each would be read back at once. |
| **The third node gets the bytes from the second's memory, and answers the leader itself** | Chosen. The leader's message is its usual one without the payload, so every check and every answer is as before. |

At first the leader did not know its own host's storage node, so 1.65 copies of each page still passed the port ([1640](bugs/1640-large-pages-pass-the-leaders-port-twice.md)).

It begins with the eighth page of over 64 KiB in a row, which is about 100 kHz. Any failure makes the leader send that copy itself, and all others for 10 s.
A test counts the copies that the writer sends, with the holder's bytes arriving, lost and wrong. Half of the simulator's seeds make every page a large one.

## What it costs

The third copy takes one round trip more, and clients' answers wait for it while etcd commits. That was not measured on real machines, and neither was the port.
A storage node keeps its last four pages in memory.

## Counted by the kernel

`bench/leaders-port.py` adds up the sockets of every process on the leader's host. These are bytes for each trigger of `mixed` at 200 kHz from four clients, on 600 modules and ten loopback hosts, with a sample every 102 µs.
Each build ran once, on a busy machine. The first run had a p99 of 885 ms, and the second held.

| | 1a709365 | b4111f2d |
|---|---|---|
| Pages that the standbys read | 191.5 | 0 |
| Pages that the leader writes | 115.9 | 84.0 |
| Keeps | 14.6 | 41.6 |
| Answers | 8.2 | 8.1 |
| Jobs | 5.3 | 4.7 |
| All | 337 | 140 |
| With packet headers, at most | 354 | 149 |

**Wrong guess: that only the leader uses its port.** Both standbys read each page from its first copy, which we had just moved to the leader's host ([1710](bugs/1710-standbys-read-the-log-through-the-leaders-port.md)). The model has no storage nodes, and could not show it.
Readers now ask for the second copy of a large page first. That is the only change to this table. The other rows differ with the load of the machine.

**A first remedy failed its own test.** It had each standby read the third copy on its own host. But third copies go to data hosts.

**150 bytes on 200 hosts is not shown, and is probably missed by a little.** With a sample every 10 µs the model's jobs take 17 bytes, and not 5. On 30 hosts of an overloaded machine, which saved 121 kHz, the count was 175. Of that, 34 were pages that standbys read from the leader's host after all, as they do while the other holder is slow.
A run on 200 loopback hosts was overloaded too, and its load seems to have ended during the count, so its 884 bytes tell nothing. The script now refuses such a count.

**Keeps take 15 to 42 bytes here, against the model's 3.** So one Keep for a group is the next remedy after all. It is not built.
