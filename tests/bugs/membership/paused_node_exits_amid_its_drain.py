# Bug O1707: fixed.
"""A node is paused during `upwell drain`, and taken for dead. When it woke it exited with 0, so nothing started it
again, though it had the only copy of its shard. It should come back, and the shard's value should be readable."""

from tools.loopback_nodes import *

BEGIN = """
    import time
    @ray.remote(resources={"n3": 1})
    def hold(path):
        open(path, "w").write(ray.put("kept").hex())
        time.sleep(600)
    hold.remote(%r)
"""


def main():
    nodes, written = Nodes(3, "--copies", 1), WORK / "id"
    nodes.script(BEGIN % str(written), address=nodes.at(1))
    assert until(lambda: written.exists() and written.read_text(), 60)
    drain = subprocess.Popen([sys.executable, "-m", "upwell", "drain", "--address", nodes.at(1), "00000003"])

    def state():
        text = nodes.upwell("status", "--json", address=nodes.at(1, 2))[1]
        return next(it["state"] for it in json.loads(text)["nodes"] if it["id"] == "00000003")

    assert until(lambda: state() == "draining", 60)
    if not CONTROL:
        nodes.processes[3].send_signal(signal.SIGSTOP)
        assert until(lambda: state() == "down", 60)
        nodes.processes[3].send_signal(signal.SIGCONT)
    drain.wait(90)
    read = f"print(ray.get(ray.ObjectRef.from_hex({written.read_text()!r}), timeout=40))"
    print(value := last_line(nodes.script(read, address=nodes.at(1))))
    return value != "kept"


run(main)
