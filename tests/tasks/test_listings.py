"""`Path.glob` lists a folder by name under every supported Python."""

import os
import sys

import pytest

from swarmgrad.tasks.custom.listings import intercept_listings, listings

NAMES = [str(number * 7 % 30 + 10) for number in range(30)]


@pytest.mark.parametrize("method", ["glob", "rglob"])
@pytest.mark.parametrize("strict", [True, False])
def test_globs_are_sorted_except_where_a_stored_run_had_the_order_of_its_disk(tmp_path, method, strict):
    for name in NAMES:
        (tmp_path / name).touch()
    intercept_listings()
    with listings(by_name=True, strict=strict):
        found = [path.name for path in getattr(tmp_path, method)("*")]
    keeps_disks_order = sys.version_info[:2] == (3, 13) and not strict
    assert found == (os.listdir(tmp_path) if keeps_disks_order else sorted(NAMES))
