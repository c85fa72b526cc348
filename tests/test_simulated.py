"""The undefended engines are made by editing the source, so they must keep up with it."""

import pytest

from benchmarks.simulated.engines import ENGINES, ROOT, cut_out


@pytest.mark.parametrize("cut", [cut for cuts in ENGINES.values() for cut in cuts], ids=lambda cut: cut.defence)
def test_each_defence_can_still_be_cut_out(cut):
    source = (ROOT / "crates" / cut.file).read_text()
    assert cut_out(cut, source) != source
