"""An actor for the cases. It is apart from `tools.shared_folder`, since workers import it."""

import upwell as ray


@ray.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.rows = []

    def add(self, row):
        self.rows.append(row)
        return len(self.rows)

    def read(self):
        return self.rows
