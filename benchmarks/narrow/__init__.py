"""Real nodes on a network that can fill."""
