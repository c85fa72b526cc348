# Bug F1500: fixed.
"""A task moves a checkpoint folder from its machine's disk to a shared file system, and the machine dies in the act.
The folder lacked most shards, and had a second one inside it. Right: every shard and nothing else."""

from harness import *
from tools.moved_checkpoint import moves_wrongly

run(lambda: moves_wrongly(is_another_file_system=True))
