"""Ordinary programs, and a death in the middle of each. Every test has a cluster of its own: see `testbed`."""
