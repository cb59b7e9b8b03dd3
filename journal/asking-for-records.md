# Asking for part of the data

## The problem

In a week's trial as a new user, one module of a 2 GB record cost all 2 GB, hits never came back out, and a search by time missed a late decision that had landed in the next run.
Following ended at each roll, there were no calibration triggers, and `list` hung for 30 s on a cluster that was down.

## Excerpts

One way was to narrow the record itself, by changing its window and modules, as the page's picture and the slices of large records did. Every sink would then need the true
header from somewhere else. So a record keeps its header and carries an `Excerpt`, which the planner of reads goes by. Slices became excerpts too.

Of a record of 850 MB, Python now reads one module in 0.04 s and a process of 50 MB, against 1.6 s and 1.1 GB for the whole. The log does not say which pack holds what, so the indexes of all of a
record's packs are still read. A record far larger than today's limit will need its packs listed by link and time.

## Decisions

`list` and `get` give them only with `--decisions`, since one may have megabytes of hits. In the export with groups they are an attribute of JSON. A dataset of hits would
break programs that take each member of a record for a link. 30,000 records of 10 tiny links grew from 66.6 to 73.2 MB, and took 5.8 s before and 6.1 s after, in one try each.

## Searching across runs

The runs' start and stop times cannot decide it: decisions come late or early, and the run clock ignores steps. The log's catalog has the windows, so one descent rules out the stored runs,
and the manifests' windows rule out those of an archive. A search across 306 runs takes 0.2 s.

## Following in the order of saving

The follower by trigger number waits at the first unsaved trigger, so one slow record stops a filter. Teaching the scan a second order would have doubled its handling of holes, split
lists of gaps and shared lists of packs. The new follower takes only the order from the pages, and looks the records up with the same scan. It decodes each page twice: a million records
took 2.5 to 4.5 s in Python, and `records()` 3.1 s. The first version failed on an archive that lacked the next run, whose first records lie in the same pages.

## A cluster that is down

A shorter patience would also fail readers during a takeover or a cold start. So a reading command gives up early only if it reaches no trigger node for a second, and then no node
of any kind answers. That takes 1.8 s. Commands that change something still wait, so that a script may give them while the cluster starts.

## Files of triggers

Of 38 ways to save one such file, one was misread: a spreadsheet's `#N/A` passed for a comment. A comment now needs a space after the `#`. Numbers with an exponent stay refused,
since awk and spreadsheets round them, and a rounded number selects another record.

## Pulses

They are one more source of lines for the player of `submit`, so they have its retries and events. Times are computed from the origin and the count, so they do not drift. 100,000 pulses at
50 kHz took 0.37 s of CPU time, and all were saved.
