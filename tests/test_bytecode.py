"""What a function assigns to in a library is seen, however this Python compiles it."""

import textwrap

import pytest

from upwell._worker.checkpoint.pickle import bytecode

ASSIGNMENTS = {
    "import lib\nlib.x = value": "lib.x",
    "import lib; lib.x = value": "lib.x",
    "import lib; lib.x = 1": "lib.x",
    "import lib; lib.x += 1": "lib.x",
    "if value:\n    import lib\nlib.x = 1": "lib.x",
    "import lib\nother = 1; lib.x = other": "lib.x",
    "import lib as short\nshort.x = value": "lib.x",
    "import lib.inner\nlib.inner.x = value": "lib.inner.x",
    "import lib.inner.most as short\nshort.x = value": "lib.inner.most.x",
    "from lib.inner import one, two\ntwo.x = value": "lib.inner.two.x",
    "import lib\ndef inner():\n    lib.x = value": "lib.x",
    "outer.x += value": "outer.x",
}


@pytest.mark.parametrize(("source", "target"), ASSIGNMENTS.items())
def test_an_assignment_to_a_library_is_seen(source, target):
    scope = {}
    exec(f"def function(value):\n{textwrap.indent(source, '    ')}", scope)
    assert bytecode.read(scope["function"].__code__).assignments == {tuple(target.split("."))}
