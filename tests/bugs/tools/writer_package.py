"""The source of a package that writes files in a thread of its own."""

LIBRARY = """
import queue, threading

class Table:
    def __init__(self, path):
        self.path, self.rows, self.kept = path, queue.Queue(), open(path, "ab", buffering=0)
        threading.Thread(target=self._write, daemon=True).start()

    def _write(self):
        while True:
            row, is_kept = self.rows.get()
            (self.kept if is_kept else open(self.path, "ab", buffering=0)).write(row)
            self.rows.task_done()

    def add(self, *row):
        self.rows.put(row)
        self.rows.join()
"""
