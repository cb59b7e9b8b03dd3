# Holes in the log

## The problem

With one bit flipped in both copies of one page, 88ce916 did not come up again: `pluck up` was still waiting after 90 s in
`test_a_lost_page_costs_only_its_own_record` and `test_the_pages_that_only_a_lost_one_named_are_found`. With the head lost under a
running leader, `get` gave nothing. With one page on a frozen node, three retries that did not need it were unanswered after 90 s.

## Finding the pages that only a lost one named

A page whose number is a multiple of 8 is the only place that names up to all the pages before it.

| Option | For | Against |
|---|---|---|
| A second name in each catalog entry (not built) | Exact | Nothing for version 1. Two lost neighbours, as from one lost file, cost the whole subtree again. |
| An index of every page's number on each node (not built) | Any loss | Memory grows with the log |
| Asking by number, with one index entry for each epoch | Any loss, both versions | Must tell the log's pages from a deposed leader's |

The third works because a leader names its pages with consecutive serials. One question also gets across a long hole, since it asks
for the newest page *below* a number.

A deposed leader may have written pages that were never committed. Of the pages that fit, the highest epoch wins, which is right unless
the successor's pages are lost too. For that case an entry of version 2 at first said where its last page's series of names began, and other
series counted only below that. That left a hole with a whole epoch in it, and one random trial in 1,500 (seed 7700692) then read two records with the wrong decisions.

An entry now lists where each of its last eight epochs begins, and a reader asks for one epoch's pages at a time. So it never takes an uncommitted page.
A hole that reaches back past all eight costs the rest of the entry.

Version 1 noted no epochs. There an uncommitted page can be taken for the log's if a hole reaches from an epoch's first page to a multiple of 8, since
no evidence against it is left. Refusing every such page would make each of those holes cost its whole subtree.

On a log of 659 pages that 88ce916 had written, with pages 3 and 512 destroyed, `list` gave 329 of run 2's 330 records in 0.08 s and
named the other. Of 330 retries, 329 were `saved` and one `unknown`. Run 1, which page 3 had started, was read with the configured settings.

## Giving up triggers without logging it

A new leader drops the unsaved triggers that a hole's catalog entry may have saved. The first plan was to log that. It is not needed: the
log already says when no later page will save a trigger, by `unsaved_from` or by the run's end. Readers and standbys use that one rule. A standby
that had read the lost page, and takes over before then, may still save the trigger, and knows that the record is its first.

A run whose settings were lost at first gave up all its unsaved triggers. Random seeds showed that as a loss without cause, and they are
now saved under the configured settings.

## Lost, or away

The first rule was that every node says no. Seed 339 broke it: one disk was rolled back, all reads failed for 1.5 s, the scrub gave up
the other copy, and a reader listed saved samples as lost. A node now says "later" for 20 s after its reads begin to fail. It cannot do so
for ever, or one bad sector anywhere would keep every hole from being crossed.

## Retries

A search for old decisions passes over a page that has kept it waiting for 250 ms, and hands only the decisions that may be in it to a
second search, which waits. The second starts only when none runs, so that the index of keys can forget in between.
