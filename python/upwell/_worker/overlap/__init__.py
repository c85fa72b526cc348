"""Actors whose calls overlap: on event loops, or on threads. Only such an actor's worker imports this."""
