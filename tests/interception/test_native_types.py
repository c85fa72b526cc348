"""A native type is changed while other threads use it."""

import sys
import weakref

from upwell._worker.patching.native_types import set_attributes


def test_an_old_attribute_lives_for_as_long_as_a_lookup_can_find_it():
    class Attribute:
        pass

    class Kind:
        attribute = Attribute()

    def look_as_another_thread(*_):
        found.append("gone" if old() is None else "old" if Kind.attribute is old() else Kind.attribute)
        return look_as_another_thread

    old, found = weakref.ref(Kind.attribute), []
    sys.settrace(look_as_another_thread)
    try:
        set_attributes(Kind, {"attribute": "new"})
    finally:
        sys.settrace(None)
    assert list(dict.fromkeys(found))[:2] == ["old", "new"] and old() is None
