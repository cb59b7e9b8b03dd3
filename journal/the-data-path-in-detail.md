# The data path in detail

The manual has [the outline](../docs/internals/architecture.md). These are the thresholds, reasons and rare cases that it leaves out. They held at 0.2.0.

## One sender for each link

A sender is an address, a port and a board. The first one keeps the link, and the packets of a second are dropped, with an
alarm that names both. Another sender gets the link once the first has been silent for 0.2 s, or for 1 s if the two have
been sending together. That leaves a `link_gap`, so no complete record has samples of two senders. Give each board a number of its own.
Two with the same address, port and number pass for one, and their counts decide whose samples are kept. If those agree too, each packet that contradicts another leaves a gap. From the second within a second, no two packets adjoin until one board has been alone for a second, so a complete record then has only one board's samples.

## Full rates

A link of 1 MB/s or more has a kernel queue of its own, for up to 128 links, and a node has a thread for each 1 GB/s, or for each 200 MB/s while that one falls behind. Ten links of
200 MB/s take up to 1.3 cores, besides the kernel's work for each packet. Packets of 1 kB are that cheap only if the network
card joins them (GRO), for which each link must come from a port of its own. Otherwise they take 2.4 cores.

Each queue asks for a second of its samples. Linux grants that to root, and to other users at most `net.core.rmem_max`. If a queue
would hold less than 250 ms, `pluck check`, `pluck up` and the link node refuse, and print the command that raises the limit. At the full rate that is
`sysctl -w net.core.rmem_max=67108864`, which gives a third of a second. The Debian package sets it from the next boot on.

## Rings

A ring is `buffer_s` long, plus a margin. It is managed in frames of
64 samples, but a sample is readable as soon as it is written. Changing the geometry, the buffer, the links' source or the seed starts
empty rings. When a clock steps and the links follow it, they go on by overwriting the oldest frames, so claimed ones can still be held.

| A missing sample is listed as | If |
|---|---|
| `link_gap` | the link skipped it, or had not started, or it marks a second pass |
| `overwritten` | it is older than the ring, and was not held. Or it is from before the rings were made anew, after a power cut or `pluck down`, in a cluster that had had triggers. |
| `not_arrived` | its time has passed, and the link has written nothing for `link_wait_s`, or a clock is far off |

A fetch of samples that are still on their way waits up to 100 ms. After that the answer is "not yet", and the trigger
is fetched again later. Only time in which the readout process was running counts towards `link_wait_s`.

## Builders on the same host

With 32 channels or more, or 16 striped modules, a builder maps the rings of its own host, which takes some seconds after its start. While the
readout node is connected, the builder copies samples from the rings without asking, checks the stamps and computes the checksum. If any
sample is not there, it waits up to 10 ms for a link that is about to write it, and otherwise asks the node to claim the ranges and say when they have come. If the rings still lack some, the node sends what it has.

For a builder on another host, the node compresses what it sends.

## Claims and holds

The leader tells each readout node what unsaved triggers need, and a fetch claims its own ranges until the leader has
accounted for it. Claimed frames are copied to their link's hold area, and stay until no claim covers them, however long
that takes.

The leader sends only what has changed since the node last answered. After a takeover or a restart of the node's host it
sends everything, in parts if need be, and the old claims stay in force until the last part has come.
A node that has run through a fresh start or a restore of the others drops its old claims once etcd has confirmed the new leader.

With 2,048 unsaved windows or more, the leader claims a module's last 0.3 to 0.5 s whole instead of listing its short windows, as long as the
module's claims then fit half of `hold_s`. Those frames are copied only if no leader is heard for half the buffer.

| A frame that is claimed by | Is copied |
|---|---|
| The leader | When it is half of `buffer_s` old, and has been claimed for 0.25 s |
| The leader, and is still not held | By the ring's writer, just before it overwrites it |
| The leader or a fetch | At the latest when it is `buffer_s` old. The leader's frames of that age go before any fetch. |

So a late window that is saved at once costs no copy. Until such a window is saved or copied, the node does not acknowledge
its trigger or later ones. That delays `accepted` by about 0.3 s and the time for the copy, and never delays `saved`.

**No frame that the leader has claimed is overwritten while its hold area has room,** however long the readout process is dead or frozen, and
however fast a link catches up. The writer does not wait for that process, but it copies each such frame as well as writing the new one.
Promises says when records stop waiting for a silent node.

A hold area has room for `hold_s` of its link. When it is full, the leader's claims push out those of fetches. A node whose
links carry over 150 MB/s together touches its hold areas before it is ready, and its writer soon after, because a copy into untouched memory could not
keep up.

## Dumps

The leader gives each readout node a *standing order* for its *share* of a dump. The order is kept beside the claims, so it needs no leader afterwards, and
a restarted process goes on with it.

The node follows its rings from their old end: at full speed in the last eighth of the buffer, and otherwise a quarter faster than its links.
Worker threads compress up to 4 MiB at a time into a pack, which goes to one storage node: one on its own host, or
else a partner. While that node is silent or full, the packs go to any other. The storage nodes make the second copy.

Each second the node stores a *manifest*, which names the new packs, their gaps, and all its earlier manifests. It does so every 0.1 s while it is over half the buffer behind.
A sample is *written* once a synced manifest has it, and the record names the last manifest of each share. Dumps that overlap are one share, so each sample is written once.

The node claims the oldest samples that are not written, as far as the leader's claims leave room in the hold area. They are copied there only just before the ring overwrites them.

| What happens | Cost |
|---|---|
| The readout process, or all storage, is out for less than `buffer_s` + `hold_s`, less how far the node was behind | Nothing. A node that keeps up is 1.3 s behind. |
| It is out for longer | The excess is `overwritten` |
| The host loses power | What was not written is `overwritten`, up to its return. The node writes on at once, and finds its earlier manifests by name. The record waits until its storage node answers or is retired. |
| The host stays away | Another readout node finishes the share from its manifests. The rest is `readout_unreachable`. |
| A storage node falls silent or loses its disk before the second copy | What the rings still have is stored again. The record waits for the rest until the node is back, replaced or retired. What is then lost is `overwritten`. |
| A link skips samples, stalls or has a wrong clock | The same gaps as in any record. In a repeated time, each piece lacks one sample. |

## Simulated links

They begin with the frame in which their process starts. They write once a millisecond, or less often where there are
many link processes on a host: together at most 2,500 times a second for each core, but each at least every 50 ms. A
process that is paused for less than `buffer_s` catches up without a gap. After a longer pause, or a restart, it goes on
from the present. Each start, and each step of the host's clock, is a new boot. Since their time is the host's, it is believed at once.
Configuration describes the faults that they can inject.

For the other sources of samples, see real links.

## Compression

Each piece is compressed by itself, without loss, on its readout host. So a reader still fetches only the pieces that it needs. On links of
32 channels or more each channel is coded along time, so a noisy wire costs its neighbours nothing. Measured wires shrink 3.7 to 5.5 times and
simulated ones 2.6. A piece that would not shrink is stored as it came.

A piece is read from the ring, summed, compressed, expanded again and compared, all while it is in the processor's cache. Readers check what
they expand against that checksum. The codec uses AVX-512, AVX2 or SSE4, whichever the processor has, and writes the same bytes with each.
Admission reserves room on the disks for the uncompressed size.

## Parts

The leader sends a job to one builder. That builder cuts it into parts, and reports once on them all. Each part becomes a pack.

| Links | Their part is made by |
|---|---|
| Those of a readout host that has builders | One of those, which copies the samples from the rings |
| Those of all other readout hosts together | The builder that got the job |

On one machine, and where builders have machines of their own, a job is therefore one part. A readout node compresses what it sends to
another host. The builder expands each such piece and checks it against the node's checksum before it stores it.

A builder begins one part at a time, earlier classes first. Bulk parts that wait get as many bytes as normal ones.
If it has not caught up for 10 ms, it compresses on worker threads for the next second. It has one for every four cores of its host, and 8 at most.

A pack is compressed straight into shared memory, and a storage node of the same host checks and writes it from there. That memory is at most
128 MiB, takes no room in `/dev/shm`, and is given back after 20 s without use. Packs go through the socket if they are small, if that memory is full, or if
the storage node cannot see the builder in `/proc`, as from another container.

## When a host is slow or dead

| If | The builder that got the job |
|---|---|
| It has no connection to the host's builder, or that one is relieved | Makes the part itself |
| That builder reaches no storage or no readout node, or is silent for 0.5 s | Makes the rest of the part itself |
| The part is late, and has taken 0.1 s | Makes it too, but only one such part at a time. The first good result counts. |
| The part takes 5 s | Makes it too, in any case |
| A readout node is silent for 0.5 s | Hangs up, and reports its links as deferred. Later jobs do not wait for it. |
| Some parts are done, and no other follows for 1 s | Reports the links of the others as deferred |

A part is *late* after three times as long as the quicker half of its job's parts took, and 40 ms. So none is late when all hosts are
equally slow, and bulk parts never are. Those wait 5 s instead of 1, and so do all while the builder has 16 MiB of parts in hand.

The leader *relieves* a builder when six of its parts in a row are late, or a third of them for longer. Its host then only reads, compresses
and sends its samples: it gets no jobs, no parts and no copies. It is given a part only while a part that is pulled from it is late too. The
spell lasts 2 s, and 8 and then 32 s if the host is slow again afterwards. The leader's log has a line for each. A relieved host's
samples cost three times the usual network bytes. So at most a fifth of a group is relieved, and none while the group's jobs queue at the leader.

The leader asks again for deferred links. `builder_parts_total` counts the parts that a builder has worked on, and
`builder_parts_taken_over_total` those of them that were meant for another.

## The cap

A builder limits the bytes that it has asked of other hosts and not yet received, so that their replies fit the switch's queue. The
bytes are counted before compression. One readout node may use half of the cap. Bulk work may use three eighths, or up to 128 KiB while
replies take under 1 ms. A part that is taken over has
one source, and is asked for at once, unless it is bulk or `credit_bytes` is set.

The cap is 128 KiB, half of a shallow queue. Where the least round trip is 0.25 ms or more, most of those bytes are on the path and not in the queue. So there it is
the bytes that were measured to be on the path, and 64 KiB more, up to 4 MiB. It grows only while requests keep waiting for it, so neither a burst nor a full port raises it. Bulk work may use
the path's bytes too. If all sources are on the builder's machine, it grows while it is used.

It does not grow while replies take over 40 ms. Packets that arrive out of order halve it, if they hit more than one reply in a thousand. If that goes on at 128 KiB, the
network itself is the cause, and up to a quarter of the replies may be hit. `builder_credit_bytes` shows
it, and `credit_bytes` in the configuration fixes it.

On a long path, replies whose times differ by milliseconds can still overflow a shallow queue while the port is nearly full. Only `credit_bytes = 131072` rules that out,
and it limits a builder to 128 KiB in the time of a reply. By default a builder
pulls at most 4 MiB in the time of a reply, which is 180 MB/s at 23 ms. None of this limits a builder that copies from its own host's rings.

## Connections

A builder stays connected to the readout nodes and builders of the hosts that share a module with its own. It opens any other such
connection when it needs it, and closes it after 30 s without use. It sends nothing on them while it has no work.

A builder tells the trigger nodes which readout nodes it has tried in vain. They then have all builders try those, so that jobs and claims
go to one that gets through. If over 16 are missed at once, each builder tries only a share, so that each node is tried by its neighbours and about 16 other builders.

Packs of over 128 KiB go to a storage node on a connection of their own, so small ones overtake them. Once writers within
1 ms of a storage node lose packets, it divides a shallow queue's worth among them as their TCP receive windows.
