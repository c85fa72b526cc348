# Bug F865: fixed.
"""An async actor rotates its log as Loguru does, and names each part by an attribute of the file. It dies in the middle
of a change. Its replay read the attribute as it was by then, and so moved the log once more. Right: each line is in its
own part."""

from harness import *
from tools.pauses import *


class Struck(os.PathLike):
    """Pauses in the middle of the change that it is given to, once that has been saved as begun."""

    def __init__(self, path, pause):
        self.path, self.pause = path, pause

    def __fspath__(self):
        if self.pause and any(frame.f_code.co_name == "carry_out" for frame, _ in traceback.walk_stack(None)):
            self.pause()
        return str(self.path)


@ray.remote
class Logger:
    async def log(self, path, line, pause=None):
        part = os.getxattr(path, "user.part").decode() if "user.part" in os.listxattr(path) else "a"
        os.rename(path, f"{path}.{part}")
        with open(path, "a") as file:
            file.write(line)
        os.setxattr(path, "user.part", line.encode())
        os.chmod(Struck(path, pause), 0o600)


def main():
    start()
    logger, path, pause = Logger.remote(), folder("logs") / "log", Pause(DIR)
    path.write_text("a")
    get([logger.log.remote(path, line) for line in "bc"])
    last = logger.log.remote(path, "d", pause)
    pause.kill_worker()
    found = outcome(last) or {it.name: it.read_text() for it in path.parent.iterdir()}
    return differs("logs", found, {"log.a": "a", "log.b": "b", "log.c": "c", "log": "d"})


run(main)
