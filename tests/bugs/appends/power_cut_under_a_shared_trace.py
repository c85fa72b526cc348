# Bug F3400: fixed.
"""Tasks on three nodes append to files that all share: equal lines to one, and their own to another. Some append
to two in turn, and some make their own appends. Power fails on the nodes and on the files' disk, three times.
Right: as many equal lines as were appended, and each other line once."""

import resource

from tools.hosts import *

STEPS = 400
WAYS = {"equal": ["equal"], "own": ["own"], "both": ["own", "second"], "itself": ["second"]}


@ray.remote(num_cpus=0, max_calls=1)
def trace(folder, name, files):
    if name.endswith("itself"):
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, resource.RLIM_INFINITY))
    descriptors = [os.open(f"{folder}/{it}", os.O_WRONLY | os.O_APPEND) for it in files]
    for step in range(STEPS):
        for descriptor in descriptors:
            os.write(descriptor, b"done\n" if files == ["equal"] else f"{name} {step:03}\n".encode())
        time.sleep(0.005)


def main():
    hosts, data = [Host(number) for number in (1, 2, 3)], Host(4).real_disk()
    address = form(hosts)
    connect(address_of(address, *hosts), hosts[0])
    equal, own, second = (Path(data.disk, it) for it in ("equal", "own", "second"))
    sh(f"touch {equal} {own} {second} && sync -f {data.disk}")
    names = {f"m{host.number}-{way}": files for host in hosts for way, files in WAYS.items()}
    done = [trace.options(resources={name[:2]: 1}).remote(data.disk, name, files) for name, files in names.items()]
    for quarter in 1, 2, 3:
        assert until(lambda: equal.stat().st_size >= len(hosts) * STEPS * quarter * 5 // 4, 60)
        power_off(*hosts)
        drop_unsynced(data)
        for host in hosts:
            host.start()
    get(done, 90)
    wrong = [("equal", equal.stat().st_size)] * (equal.read_text() != "done\n" * len(hosts) * STEPS)
    for path in own, second:
        due = [f"{name} {step:03}" for name in sorted(names) if path.name in names[name] for step in range(STEPS)]
        lines = sorted(path.read_text().splitlines(), key=lambda line: line[:-3])
        wrong += [(path.name, len(lines), len(due), [it[-40:] for it in set(lines) ^ set(due)][:4])] * (lines != due)
    return differs(wrong, [])


run(main)
