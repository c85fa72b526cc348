"""Actors in which several things go on at once: overlapping calls, and threads or coroutines that outlive a call.

Each thread of such an actor that runs the user's code is a *logical thread*. Logical threads take *turns*, whose order
is recorded, and a replay follows that order. Begin with `turns.py`. Any actor imports `spawning`, and the rest only
when it is needed.
"""
