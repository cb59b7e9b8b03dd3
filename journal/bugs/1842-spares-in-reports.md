# 1842: spares and uninstalled modules in reports

The web page called spares "retired". It now calls them what `pluck status` does.

`pluck livetime` printed a line for each excluded link, which makes 1,350 lines with 15 of 150 modules installed. Links that were excluded for equally long now share a line.
