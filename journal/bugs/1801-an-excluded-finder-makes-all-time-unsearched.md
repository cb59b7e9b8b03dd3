# An absent finder whose links are excluded makes all time unsearched

Status: fixed

**Found by** a model that wrote none of the code, testing the self-trigger.

**How it showed.** With striped modules, one host's links were excluded and its finder was frozen. The others' clusters got their records, but `livetime` called 21.8 of 27.7 s unsearched on all modules. The manual says that excluded links do not count.
A spare's finder was also waited for at the first run's start, and added a gap to the log with each note.

**Cause.** A self-trigger reported every skipped finder's modules as a gap.

**Fix.** The leader adds the skipped finders' gaps, and leaves out the links that were excluded throughout. A self-trigger could not do that safely, since it hears of an inclusion up to 0.4 s late. It now skips a finder as soon as all of its links are excluded.

**Test.** `SelfTrigger.MissesNoFinderWhileAllOfItsLinksAreExcluded` and `CountsASkippedFindersTimeUntilItsLinksAreExcluded`.

**Cost.** When the exclusions or the leader change, the time that is undecided counts as if no link were excluded.
