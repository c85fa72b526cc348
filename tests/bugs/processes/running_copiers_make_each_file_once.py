# Bug F980: fixed.
"""`tar`, `cp` and `git clone` waited for two output snapshots for each file. Now they make many after one, and their
worker keeps dying meanwhile. Right: the copies are whole, and no file that another process has taken comes again."""

from tools.kill_storm import *
from tools.kill_storm import _kill_workers

NAMES = [f"{number:03}" for number in range(300)]
SCRIPT = """set -e
tar -xkf ../source.tar; mv source unpacked; cp -rn unpacked copied; git clone -q ../source cloned
mkdir spool; tar -xkf ../source.tar -C spool --strip-components 1"""


def contents(place):
    return {it.name: it.read_text() for it in place.glob("[0-9]*")}


@ray.remote(max_retries=50)
def copy(place):
    return subprocess.run(SCRIPT, shell=True, cwd=place).returncode


def main():
    start(1)
    source, place = folder("source"), folder("work")
    for name in NAMES:
        (source / name).write_text(name[-1] * 20_000)
    subprocess.run(["tar", "--sort=name", "-cf", "source.tar", "source"], cwd=source.parent, check=True)
    commit = "git init -q; git add .; git -c user.name=a -c user.email=a@b commit -qm a; git gc -q"
    subprocess.run(commit, shell=True, cwd=source, check=True)
    ref, taken = copy.remote(place), folder("taken")
    for name in "source", "copied", "cloned", "spool":
        assert until(lambda: (place / name / "020").exists() or ray.wait([ref], timeout=0)[0], 120)
        for each in NAMES[:20] if name == "spool" else ():
            (place / name / each).rename(taken / each)
        _kill_workers()
    status = outcome(ref, 120)
    copies = [contents(place / name) == contents(source) for name in ("unpacked", "copied", "cloned")]
    spooled = sorted([*contents(taken).items(), *contents(place / "spool").items()]) == sorted(contents(source).items())
    return differs("outcome", (status, copies, spooled), (0, [True] * 3, True))


run(main)
