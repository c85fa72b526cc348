# Bug F942: fixed.
"""A replay sets an actor's own file aside and begins it again, and is then given up for an output snapshot. The driver
does here what that replay did. The restore took the empty file for a later version. Right: the actor has what it
wrote."""

from harness import *
from tools.pauses import *


@ray.remote(checkpoint="pickle_every_call")
class Keeper:
    def write(self):
        from upwell._worker.replay import owned

        self.path = Path(tempfile.mkdtemp(), "model")
        self.path.write_text("weights")
        return os.getpid(), self.path, owned.hidden_name(str(self.path), owned.work_item_name())

    def read(self):
        return self.path.read_text()


def main():
    start()
    keeper = Keeper.options(runtime_env={"env_vars": {"TMPDIR": str(folder("temporary"))}}).remote()
    pid, path, hidden = get(keeper.write.remote())
    if not CONTROL:
        path.rename(f"{hidden}-0123abcd")
        path.touch()
        os.setxattr(path, "user.upwell.maker", b"%s %d" % (hidden.split("-")[-1].encode(), path.stat().st_ino))
        os.kill(pid, signal.SIGKILL)
    return differs("model", [outcome(keeper.read.remote()), path.read_text()], ["weights"] * 2)


run(main)
