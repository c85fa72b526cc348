"""A driver's side: connecting to a cluster or starting one, and showing what happens there."""
