# `down` closes the modules of excluded links

Status: fixed

**Found by** a model that wrote none of the code, following the manual's steps for maintenance.

**How it showed.** With a host's links excluded, `pluck down --keep-run` there had its modules refused for 0.9 s. In a striped layout those are the modules of nine other hosts too.

**Fix.** It closes only the modules of which the host has a link that is not excluded, and overlooks the claims on the others. Somebody may include a link meanwhile. So once the readout nodes are frozen it asks the leader again, and begins anew if the exclusions have shrunk.

**Test.** `test_a_host_whose_links_are_excluded_goes_down_while_its_modules_take_triggers`
