# Bug A7: fixed.
"""A firewall refuses connections from a script's machine, which has no node, to the node that keeps its shard. The
script waits for good. It should go through another node, and through the third when that one hangs, with each of its
calls applied once."""

from tools.hosts import *

COUNT = """
@ray.remote
class Counter:
    count = 0
    def add(self):
        self.count += 1
        return self.count
counter = Counter.remote()
for first in range(1, 10**6, 5):
    assert ray.get([counter.add.remote() for _ in range(5)]) == list(range(first, first + 5))
    print(first, flush=True)
"""


def main():
    *hosts, laptop = [Host(number, is_apart=True) for number in (1, 2, 3, 4)]
    address, counted = form(hosts), Path(DIR, "counted")
    script = f"import upwell as ray; ray.init(address={address!r})\n{COUNT}"
    subprocess.Popen([*laptop.inside.split(), sys.executable, "-c", script], stdout=counted.open("w"))

    def goes_on():
        goal = counted.read_text().count("\n") + 200
        return wait_until(lambda: counted.read_text().count("\n") >= goal, 45)

    def busiest():
        """The host to which the script's machine has sent the most, on a connection that is still open."""
        sockets = subprocess.getoutput(f"{laptop.inside} ss --tcp --info --numeric --oneline state established")
        _, ip = max((int(sent), ip) for ip, sent in re.findall(r"([\d.]+):773\d .*bytes_sent:(\d+)", sockets))
        return next(host for host in hosts if host.ip == ip)

    assert goes_on()
    if not CONTROL:
        sh(
            f"{hosts[0].inside} nft 'add table ip wall; add chain ip wall in {{ type filter hook input priority 0; }}; "
            f"add rule ip wall in ip saddr {laptop.ip} ip protocol tcp reject with tcp reset'"
        )
    if not goes_on():
        return differs("it waits", "it goes on")
    busiest().process.send_signal(signal.SIGSTOP)
    return differs(goes_on(), True)


run(main)
