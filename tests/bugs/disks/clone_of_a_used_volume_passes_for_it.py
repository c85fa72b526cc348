# Bug F1533: fixed.
"""Two machines have volumes that were made from one that a worker had used. An actor writes there, and is recovered on
the other machine. It silently found the image's file. Right: it has its own.

Then that machine dies, and its very volume is given to a third. What another actor had added to a log
and to a database there should be in them once, and so should what it adds next."""

import sqlite3

from tools.moves import *


@ray.remote
class Keeper:
    def write(self, name, mode, text):
        with open(f"{OWN}/{name}", mode) as file:
            file.write(text)

    def read(self, name):
        return Path(OWN, name).read_text()

    def insert(self):
        with contextlib.closing(sqlite3.connect(f"{OWN}/rows.db")) as database, database:
            database.execute("insert into rows values (1)")
            return database.execute("select count(*) from rows").fetchone()[0]


def attach(n, image):
    """By a device that no other has had."""
    device = subprocess.check_output(["losetup", "--find", "--show", f"{DIR}/{image}.img"], text=True).strip()
    devices.append(open(device, "rb"))
    subprocess.run(["losetup", "--detach", device], check=True)  # Once it is closed.
    prefixes[n] = ["sh", "-c", f'mount {device} {OWN} && exec "$@"', "sh"]


def wait_until_unmounted(n):
    processes = family(n)
    kill_machine(n, always=True)
    until(lambda: not any(it.is_running() and it.status() != psutil.STATUS_ZOMBIE for it in processes))
    os.sync()


devices = []


def main():
    os.mkdir(f"{DIR}/image"), Path(DIR, "image/log").write_text("first\n")
    sqlite3.connect(f"{DIR}/image/rows.db").execute("create table rows (n)").connection.close()
    subprocess.run(["mkfs.ext4", "-q", "-d", f"{DIR}/image", f"{DIR}/used.img", "16M"], check=True)
    attach(2, "used")
    machines()
    get(ray.remote(lambda: Path(OWN, "weights").write_text("initial")).options(**on(2)).remote())
    for n in 2, 3:
        wait_until_unmounted(n)
        shutil.copy(f"{DIR}/used.img", f"{DIR}/{n}.img")
        attach(n, n), boot(n), until(lambda: f"{n:08}" in [it["NodeID"] for it in ray.nodes() if it["Alive"]]), ready()

    keeper = Keeper.options(**on(2)).remote()
    get(keeper.write.remote("weights", "w", "trained"))
    wait_until_unmounted(2)
    found = [outcome(keeper.read.remote("weights"))]

    logger = Keeper.options(**on(3)).remote()
    get([logger.write.remote("log", "a", "second\n"), logger.insert.remote()])
    wait_until_unmounted(3)
    attach(2, 3), boot(2)
    found += [outcome(logger.insert.remote()), outcome(logger.write.remote("log", "a", "third\n"))]
    found += [outcome(it.read.remote("log")) for it in (logger, Keeper.options(**on(2)).remote())]
    return differs(found, ["trained", 2, None, *["first\nsecond\nthird\n"] * 2])


run(main)
