# Bug C1611: fixed.
"""A class's attribute has a `__getstate__` that closes its file. Comparing versions of the class ran that on the object
in use. It should be left alone."""

from tools.projects import *


class Reader:
    file = None

    def __getstate__(self):
        if self.file and not CONTROL:
            self.file.close()
        return {"path": os.devnull}

    def __setstate__(self, state):
        self.file = open(state["path"])


class Corpus:
    reader = Reader()

    def read(self):
        try:
            return self.reader.file.read()
        except ValueError as error:
            return str(error)


def main():
    ray.init(num_cpus=2)
    actor, task = ray.remote(Corpus).remote(), ray.remote(lambda refs: ray.get(refs[0]).read())
    return differs(get([actor.read.remote(), task.remote([ray.put(Corpus())])]), ["", ""])


run(main)
