"""A submitted script that is in the middle of its work at the upgrade."""

import os
import sys
import time
from pathlib import Path

import upwell

folder = Path(sys.argv[1])
notes = upwell.get_actor("of script", namespace="kept")
drawn = os.urandom(4).hex()
with upwell.unrecorded():
    now = time.time_ns()
upwell.get([notes.add.remote(drawn), notes.add.remote(now)])
with upwell.unrecorded():
    (folder / "script.began").touch()
    while not (folder / "upgraded").exists():
        time.sleep(0.02)
upwell.get(notes.add.remote("after"))
first, *others = upwell.get(notes.read.remote())
print("ended", first == drawn, len(others))
