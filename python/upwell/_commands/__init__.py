"""The Python halves of `upwell submit` and `upwell slurm`."""
