"""Child processes, their pools, and the memory that they share."""
