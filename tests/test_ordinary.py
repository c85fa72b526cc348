"""The programs of chaos/ordinary, each through the deaths of nodes and workers. They need root."""

import pytest

from chaos.ordinary.__main__ import LIMIT_S, PASSING, all_programs, try_program

HEAVY = {"loader_processes", "memoised_features", "piped_commands", "rotated_checkpoints", "scratch_folder_loop"}


@pytest.mark.program(seconds=20)
@pytest.mark.timeout(LIMIT_S + 60)
@pytest.mark.parametrize(
    "name", [pytest.param(it, marks=pytest.mark.heavy) if it in HEAVY else it for it in all_programs()]
)
def test_an_ordinary_program_ends_right(name, tmp_path, monkeypatch):
    monkeypatch.setenv("UPWELL_HOME", str(tmp_path / "home"))
    assert try_program(name, False, tmp_path) in PASSING
