"""Checks all that `before.py` has left, but for the actor that has an image."""

import sys

import upwell

upwell.init(sys.argv[1], namespace="kept")


def read(name):
    return upwell.get(upwell.get_actor(name).read.remote())


[small], [blob], [failed], [in_mid_run] = read("holder")
assert upwell.get([small, blob]) == [{"small": 1}, bytes(range(256)) * 8192]
try:
    upwell.get(failed)
except ZeroDivisionError:
    pass
else:
    sys.exit("the error is gone")
assert read("constructed") == ["made", "called"]
assert (found := read("pickled")) == (["first\n", "called"], "second\n", ["held", ["made", "called"]], {"a", "b"}), (
    found
)
drawn, queued = upwell.get(in_mid_run)
notes = read("of task")
assert (notes[0], len(notes), notes[-1], queued) == (drawn, 7, "after", 1), (drawn, notes, queued)
