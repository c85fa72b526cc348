# Bug F1533: fixed.
"""An actor enters a folder of data on its machine's disk, and is recovered on a machine that lacks it. It was told that
its files were not there, and a walk found nothing. Right: errors that name the folder, for only those questions."""

from tools.moves import *


@ray.remote
class Loader:
    def __init__(self):
        os.chdir(f"{OWN}/data")

    def ask(self, question):
        return question()


def main():
    machines()
    os.makedirs(f"{DIR}/disk2/data/train"), Path(DIR, "disk2/data/train/shard[0]").touch()
    loader = Loader.options(**on(2)).remote()
    get(loader.ask.remote(int))
    kill_machine(2)
    questions = [
        lambda: os.path.exists("train/shard[0]"),
        lambda: Path("train").is_dir(),
        lambda: os.access("train", os.R_OK),
        lambda: list(os.walk(".")),
        lambda: subprocess.Popen(["ls"], stdout=subprocess.PIPE).stdout.read(),
        lambda: os.system("ls"),
        lambda: os.path.exists("checkpoint"),
        lambda: subprocess.run("true", cwd="/").returncode,
    ]
    found = [outcome(loader.ask.remote(it)) for it in questions]
    return differs(["missed" if "/data" in str(it) else it for it in found], ["missed"] * 6 + [False, 0])


run(main)
