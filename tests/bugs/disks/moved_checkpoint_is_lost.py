# Bug F1500: fixed.
"""A task moves a checkpoint folder by `shutil.move` between two mounts of one device, and its machine dies in the act.
The task succeeded with only the shards that had been copied. Right: all 12."""

from harness import *
from tools.moved_checkpoint import moves_wrongly

run(lambda: moves_wrongly(is_another_file_system=False))
