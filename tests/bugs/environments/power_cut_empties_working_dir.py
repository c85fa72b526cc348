# Bug U1: fixed.
"""A program sends its code and data with `runtime_env={"working_dir": ...}`. Power fails everywhere a few seconds
later, and the nodes come back. Its files are now empty on every node, so tasks count no rows, in silence. They
should count the same rows as before."""

from tools.hosts import *


@ray.remote
def count_rows():
    with open("prices.csv") as file:
        return len(file.readlines())


def main():
    hosts = [Host(number).real_disk() for number in (1, 2, 3)]
    address = form(hosts)
    os.mkdir(project := f"{DIR}/project")
    with open(f"{project}/prices.csv", "w") as file:
        file.write("1.5\n" * 1000)
    ray.init(address=address_of(address, *hosts), runtime_env={"working_dir": project})
    count_everywhere = lambda: ray.get(
        [count_rows.options(resources={f"m{host.number}": 1}).remote() for host in hosts]
    )
    assert count_everywhere() == [1000] * 3
    time.sleep(7)  # The folders' names have reached the disks by now, and the files' contents have not.
    cut_power(*hosts)
    for host in hosts:
        host.start()
    return differs(attempt(count_everywhere, 40), [1000] * 3)


run(main)
