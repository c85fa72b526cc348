"""Undefended engines and planted bugs are made by editing the source, so they must keep up with it."""

import runpy

import pytest

from benchmarks.simulated.engines import ENGINES, ROOT, cut_out

BUGS = runpy.run_path(str(ROOT / "crates/sim/plant_bugs.py"))["BUGS"]


@pytest.mark.parametrize("cut", [cut for cuts in ENGINES.values() for cut in cuts], ids=lambda cut: cut.defence)
def test_each_defence_can_still_be_cut_out(cut):
    source = (ROOT / "crates" / cut.file).read_text()
    assert cut_out(cut, source) != source


@pytest.mark.parametrize("name", BUGS)
def test_each_bug_can_still_be_planted(name):
    file, good, _bad = BUGS[name]
    assert (ROOT / "crates" / file).read_text().count(good) == 1
