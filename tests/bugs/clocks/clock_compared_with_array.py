# Bug R6: fixed.
"""A task finds stale entries by `time.time() - last_seen > 60`, where `last_seen` is a NumPy array. With no fault it
raises, and with one entry gives the wrong shape. It should do as plain Python does."""

from tools.tallies import *


def stale(last_seen):
    return last_seen[time.time() - last_seen > 60].tolist()


def main():
    start(1)
    arrays = np.array([1.0]), np.array([1.0, 1e12])
    return differs([stale(it) if CONTROL else answer(ray.remote(stale).remote(it)) for it in arrays], [[1.0], [1.0]])


run(main)
