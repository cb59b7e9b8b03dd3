# The end of a delay costs a second if the pace from before it is forgotten

Status: fixed

**Found by** the model that fixed [189](189-end-of-a-delay.md), of which it is a remainder.

**How it showed.** A UDP link was 20 ms ahead of its host. A delay of 30 or 200 ms began with a loss, and ended 0.5 s after another. A second of good packets was then dropped, and listed. By reading, so it is if the delay outlasts a minute or the link process, or ends with a loss of more than `reorder_s`.

**Cause.** `LeapWatch` forgets the best pace at a loss after which the link is later, since a step back may hide there. The end of the delay then looks like a leap that the second loss hid.

**Fix.** [Links now carry a count](../links-carry-a-count.md), so the end of a delay changes no offset.

**Before that.** None. A clock that is corrected in the first loss and leaps in the second gives the same packets at the same times, so to keep these samples would mean to keep wrong ones too.

**Test.** The stories of `LinkStories`, and the same fault on real processes.
