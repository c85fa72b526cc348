"""Checkpoints that are pickles of an actor's state."""
