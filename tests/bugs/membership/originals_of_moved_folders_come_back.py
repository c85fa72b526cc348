# Bug S24: fixed.
"""Two nodes of three go on from copies of their folders. Later the very folders that were copied are started again,
while the third node is late. They must wait for it."""

from tools.moved_voters import *

run(lambda: loses_work(lambda original, copy: sh(f"cp -a {original} {copy}")))
