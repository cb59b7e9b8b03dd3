# Freeing only what a report names

The log lists a volume for each dump of a run that is cut. It lists none for a dump that is saved with no archive, or while the list of volumes is full. Such *unlisted* dumps were freed by range:
once a run's first volume was verified, all numbers of dumps that nobody had objected to went with it. That deleted a dump ([801](bugs/801-a-supplement-frees-a-dump-that-no-folder-has.md)),
and the guard against deleting more stopped the archive ([802](bugs/802-one-dump-keeps-a-run-from-being-archived.md)).

| Option | Verdict |
|---|---|
| List every dump's volume, with or without an archive | Not built. Every page repeats the list, and it refuses dumps at 256. Runs that 2f0afab left would still be unlisted. |
| The first volume's report tells of its dumps, and the leader then lists them | Not built. One old run with hundreds of dumps would fill the list, and have a supernova refused. |
| Have the supplement write the dumps too | Not enough. The leader would still free on the lack of an objection, and the run could still not be cut. |
| **The first volume's job writes them, and its report names each** | Built. |

A report on the first volume of such a run frees nothing unless it says that the dumps which it names are all. The archiver says so only if no page of the volume is lost, and each dump in those pages is in a volume
that it has verified or that the log knows. Each named volume is from then on like a listed one, with its own lost packs and supplements. The numbers that no dump has are freed last, once the first and the last volume are both in.

The plan was to drop the log's set of runs with unlisted dumps. It stayed, since it is the committed evidence that all other runs have none, and spares them the search.

The first design missed that the dumps of one volume get their records one at a time. A cut between two would have listed half of a volume. So such a run's first volume is opened only while none of its dumps is open.
