"""`upwell slurm`: each task of a job step looks after one node, and the first also runs the script."""


class LaunchError(Exception):
    """Says what went wrong, and what to do about it."""
