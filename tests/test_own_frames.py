"""A worker knows some of its own frames by their files and functions. A move would break that in silence."""

from pathlib import Path

import upwell
from upwell._core import errors
from upwell._core.sources import ownership
from upwell._worker.patching import sites, user_code
from upwell._worker.replay import moments, outside

PACKAGE = Path(upwell.__file__).parent


def test_each_module_finds_the_package_from_its_own_depth():
    assert {errors._OUR_FILES, ownership.ENGINE_FOLDER, sites._ENGINE, user_code._OURS, moments._OURS} == {
        f"{PACKAGE}/"
    }


def test_the_files_that_are_named_exist():
    files = list(map(str, PACKAGE.rglob("*.py")))
    named = *outside._RUNNERS, *user_code._SHIMS, *moments._WRAPPERS
    assert [name for name in named if not any(name in file for file in files)] == []


def test_the_functions_that_are_named_exist():
    named = *moments._ENTRIES, *moments._LOOP_RUNNERS, moments._PASSER
    assert [(file, name) for file, name in named if f"def {name}(" not in Path(file).read_text()] == []
    source = "".join(file.read_text() for file in PACKAGE.glob("_worker/**/*.py"))
    assert [name for name in outside._WRAPPERS if f"def {name}(" not in source] == []
