"""Process images of CPython, without a cluster. `crates/snapshot/tests` has what does not depend on Python."""

import platform

import pytest

from benchmarks import images

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="images are declined on other processors")


@pytest.mark.parametrize("subject", images.SUBJECTS)
def test_a_simulator_restored_in_the_middle_of_its_loop_goes_on_as_its_twin_does(subject, tmp_path):
    captured, restored, twin = images.compare(subject, tmp_path, interval_s=0.2)
    assert "restore_ms" in restored
    assert captured["digest"] == restored["digest"] == twin["digest"]
    assert captured["delta"]["size_mb"] < captured["full"]["size_mb"] / 2
