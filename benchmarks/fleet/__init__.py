"""A steady rate of tasks on every node of a running cluster, and what losing machines does to it."""
