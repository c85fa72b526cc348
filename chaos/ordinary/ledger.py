"""The actor to which many of the programs report, so that a call that is repeated or lost shows."""

import upwell as ray


@ray.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.entries = []

    def add(self, entry):
        self.entries.append(entry)
        return len(self.entries)

    def size(self):
        return len(self.entries)

    def read(self):
        return self.entries
