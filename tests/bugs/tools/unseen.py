"""For the programs that need a replay to differ. Native entropy would not do, since the process is saved for it."""

import hashlib
import time

import upwell


@upwell.unrecorded()
def noise(size):
    return hashlib.shake_256(b"%d" % time.time_ns()).digest(size)
