# Bug F865: fixed.
"""A task adds rows to a file on its machine's own disk, by one command for each. The machine dies, and then its workers
do on the next. Commands were run again whose rows had been put back. Right: the file has each row once."""

from tools.own_disks import *


@ray.remote(max_retries=50)
def add_rows():
    (folder := OWN / "run").mkdir()
    for number in range(30):
        yield int(subprocess.check_output(f"echo {number} >> rows; wc -l < rows", shell=True, cwd=folder))
    yield (folder / "rows").read_text().split()


def main():
    start_machines()
    items = []
    for ref in on(4, add_rows).options(_generator_backpressure_num_objects=3).remote():
        items.append(get(ref))
        if len(items) == 4:
            kill_machine(4)
        elif len(items) in (10, 16, 22):
            kill_workers(["add_rows"])
    return differs(items, [*range(1, 31), [*map(str, range(30))]])


run(main)
