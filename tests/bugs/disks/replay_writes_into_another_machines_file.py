# Bug F570: fixed.
"""Each machine keeps files of its own at the same paths, and tasks change their machine's in many ways. That machine
dies. The replays made those changes to another machine's files. Right: those are as they were, and each task goes on
from what it had written itself."""

import sqlite3

from tools.own_disks import *


def add_row(path, name):
    with sqlite3.connect(path) as database:
        database.execute("create table if not exists rows (name)")
        database.execute("insert into rows values (?)", (name,))


def update(path, name, mode):
    with open(path, mode) as file:
        file.write(name)


def replace(path, name):
    Path(f"{path}.draft").write_text(name)
    os.replace(f"{path}.draft", path)


def refill(path, name):
    shutil.rmtree(path)
    os.makedirs(path)
    (path / name).touch()


def read(path):
    if path.name == "database":
        return sqlite3.connect(f"file:{path}?mode=ro", uri=True).execute("select * from rows").fetchall()[-1][0]
    return "".join(os.listdir(path)) if path.is_dir() else path.read_text()


WAYS = {
    "append": lambda path, name: update(path, name, "a"),
    "tally": lambda path, name: update(path, name, "a+"),
    "bare": lambda path, name: os.write(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT), name.encode()),
    "remove": lambda path, name: os.remove(path),
    "move": lambda path, name: os.rename(path, f"{path}.old"),
    "truncate": lambda path, name: os.truncate(path, 0),
    "update": lambda path, name: update(path, name, "r+"),
    "write": lambda path, name: path.write_text(name),
    "replace": replace,
    "copy": lambda path, name: shutil.copy(OWN / "written", path),
    "folder": refill,
    "database": add_row,
}
READ_BACK = "update", "write", "replace", "folder", "database"


@ray.remote(num_cpus=0)
def change(way):
    WAYS[way](OWN / way, (OWN / "name").read_text().strip())
    with ray.unrecorded():
        (WORK / f"{way}.made").touch()
        until((WORK / "go").exists, 60)
    return read(OWN / way) if way in READ_BACK else None


def main():
    start_machines()
    for number in NUMBERS:
        for way in WAYS.keys() - {"folder", "database"}:
            (seen_by(number) / way).write_text(str(number))
        (seen_by(number) / "written").write_text("copied")
        (seen_by(number) / "folder").mkdir()
        (seen_by(number) / "folder" / str(number)).touch()
        add_row(WORK / f"{number}.db", str(number))
        shutil.copy(WORK / f"{number}.db", seen_by(number) / "database")
    tasks = {way: on(4, change).remote(way) for way in WAYS}
    assert until(lambda: len(list(WORK.glob("*.made"))) == len(WAYS))
    kill_machine(4)
    (WORK / "go").touch()
    wrong = {way: got for way, task in tasks.items() if (got := outcome(task)) != ("4" if way in READ_BACK else None)}
    for number in 1, 2, 3:
        shutil.copy(seen_by(number) / "database", WORK / "database")
        found = {way: read(WORK / way if way == "database" else path) for way, path in present(number).items()}
        wrong |= {f"{number}/{way}": found.get(way) for way in WAYS if found.get(way) != str(number)}
    return differs(wrong, {})


def present(number):
    return {way: path for way in WAYS if (path := seen_by(number) / way).exists()}


run(main)
