"""The shims, by what they record: clocks, randomness, files, databases, the network and other processes."""
