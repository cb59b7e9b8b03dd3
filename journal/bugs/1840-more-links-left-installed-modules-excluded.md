# 1840: a change of `links_per_module` left installed modules excluded

The links of modules that are not installed are excluded by their numbers. A start with another `links_per_module` lifted those exclusions under the new numbers, and so missed some. With modules 0 and 1 of four installed, going from two links to four left all of module 1 excluded. Every record of it was incomplete, and an alarm blamed an operator.

The leader now lifts them under the `links_per_module` of the file that was in force. The last run's settings would not do, since there may have been no run.
