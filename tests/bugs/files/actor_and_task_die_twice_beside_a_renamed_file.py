# Bug B5802: fixed.
"""Actors and tasks open a file, rename it, go on writing, and lose their workers. Each is killed again in its replay,
between the opening and the rename, and once more after it has written another line. An actor renames in the call that
opens, or in the next. Right: each file has every line once, under its last name alone."""

from harness import *
from tools.pauses import *

LINES = 5
OPENERS = {
    "object": lambda path: open(path, "wb", buffering=0),
    "log": lambda path: open(path, "ab", buffering=0),
    "descriptor": lambda path: os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND),
}


class Reporter:
    def __init__(self, place, way):
        self.place, self.way = place, way

    def die_once(self, name, after=None):
        with ray.unrecorded(saves=False):
            deaths = self.place.with_name(self.place.name + "-deaths")
            if not CONTROL and not (deaths / name).exists() and (not after or (deaths / after).exists()):
                (deaths / name).touch()
                os.kill(os.getpid(), signal.SIGKILL)

    def write(self, number):
        line = b"%d\n" % number
        os.write(self.file, line) if self.way == "descriptor" else self.file.write(line)

    def begin(self):
        self.file = OPENERS[self.way](self.place / "draft")
        self.write(0)
        self.die_once("second", after="first")

    def rename(self):
        os.rename(self.place / "draft", self.place / "report")
        self.write(1)

    def begin_and_rename(self):
        self.begin()
        self.rename()

    def finish(self):
        self.write(2)
        self.die_once("first")
        self.write(3)
        self.die_once("third")
        self.write(4)
        os.close(self.file) if self.way == "descriptor" else self.file.close()


CALLS = {"together": ["begin_and_rename", "finish"], "apart": ["begin", "rename", "finish"]}


@ray.remote(max_retries=-1, num_cpus=0)
def report(place, way):
    (reporter := Reporter(place, way)).begin_and_rename()
    reporter.finish()


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "off"
    start()
    places, done, actors = {}, {}, []
    for way in OPENERS:
        for kind in "task", *CALLS:
            places[name] = place = folder(name := f"{kind}-{way}")
            folder(f"{name}-deaths")
            if kind == "task":
                done[name] = report.remote(place, way)
            else:
                actors.append(ray.remote(Reporter).options(num_cpus=0).remote(place, way))
                done[name] = [getattr(actors[-1], call).remote() for call in CALLS[kind]][-1]
    failures = {name: failure for name, ref in done.items() if (failure := outcome(ref))}
    due = {"report": "".join(f"{it}\n" for it in range(LINES))}
    found = {name: {it.name: it.read_text() for it in place.iterdir()} for name, place in places.items()}
    deaths = {len(os.listdir(f"{place}-deaths")) for place in places.values()}
    wrong = {name: it for name, it in found.items() if it != due}
    return differs("failures, files and deaths", (failures, wrong, deaths), ({}, {}, {0 if CONTROL else 3}))


run(main)
