# Bug F7402: fixed.
"""An actor backs up a folder, copies the backup over it, and adds to it. It is moved, and its worker is killed. The
backup then had the later folder too. Right: the backup stays empty."""

from tools.ext4_machines import *

WORK, BACKUP = f"{LOCAL}/work", f"{LOCAL}/backup"


@ray.remote
class Builder:
    def __init__(self):
        os.mkdir(WORK)
        shutil.copytree(WORK, BACKUP)

    def start_over(self):
        shutil.copytree(BACKUP, WORK, dirs_exist_ok=True)
        os.mkdir(f"{WORK}/later")
        return os.getpid()

    def backup(self):
        return os.listdir(BACKUP)


def main():
    machines()
    builder = Builder.options(**on(2)).remote()
    get(builder.backup.remote())
    kill_machine(2)
    pid = get(builder.start_over.remote())
    CONTROL or os.kill(pid, signal.SIGKILL)
    return differs("its backup", get(builder.backup.remote()), [])


run(main)
