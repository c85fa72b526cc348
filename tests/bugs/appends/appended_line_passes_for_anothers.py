# Bug F2850: fixed.
"""A worker is killed in the middle of an append, and another has appended meanwhile. The recovery takes an equal line
for its own, or the ending of a longer one. No warning. Right: each line once, and no attribute left behind."""

from harness import *
from tools.pauses import *

STEPS = {
    "saved": ("return", "outside", "begin"),
    "write": "write",
    "sync": ("call", "disks", "sync"),
    "done": ("return", "outside", "end"),
}
CASES = {
    "saved": (b"20\n", "20\n20\n"),
    "write": (b"120\n", "120\n20\n"),
    "sync": (b"1", "120\n"),
    "done": (b"20\n", "20\n20\n"),
}
"""By the moment of the kill: what another appends, and the file in the end."""


@ray.remote
def append(path, moment, other, pause):
    def watch(frame, event, function):
        name = (
            function.__name__
            if event == "c_call"
            else (event, Path(frame.f_code.co_filename).stem, frame.f_code.co_name)
        )
        with ray.unrecorded():
            if name == STEPS["saved"] and not os.path.lexists(pause.reached):
                with open(path, "ab", buffering=0) as log:
                    log.write(other)
            if name == STEPS[moment]:
                pause()

    with open(path, "ab", buffering=0) as log:
        sys.setprofile(watch)
        log.write(b"20\n")
        sys.setprofile(None)


def main():
    start(1, len(CASES))
    paths = {moment: folder(moment) / "log" for moment in CASES}
    done = [append.remote(path, moment, CASES[moment][0], Pause(path.parent)) for moment, path in paths.items()]
    for path in paths.values():
        Pause(path.parent).kill_worker()
    get(done)
    found = {
        moment: (path.read_text(), [it for it in os.listxattr(path) if "append" in it])
        for moment, path in paths.items()
    }
    return differs("lines", found, {moment: (text, []) for moment, (_, text) in CASES.items()})


run(main)
