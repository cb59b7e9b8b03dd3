"""The last of a machine's hosts to go down frees the shared memory, which another's `down` may still read."""

import pytest

from harness.disks import compiled, preloading
from harness.histories import SMALL


@pytest.mark.parametrize("nth", [1, 2, 3, 4])
def test_down_does_not_fail_for_a_file_of_claims_that_goes_while_it_looks(configured, nth):
    cluster = configured(**SMALL)
    cluster.up()
    cluster.kill_everything()
    (folder,) = cluster.shared_memory
    assert len(list(folder.rglob("*.holds"))) == 1
    cluster.pluck("down", env={**preloading(compiled("removed_before_open")), "REMOVED_AT_OPEN": str(nth)})
    assert not folder.exists()
