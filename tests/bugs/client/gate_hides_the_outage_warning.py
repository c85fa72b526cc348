# Bug S7016: fixed.
"""A broken PROMISE: a silent wait. It takes two of three nodes down, and a script under `upwell run --run-ahead`.
Seen: the script submits a task and waits for it, and nothing is printed for 40 s. Right: the warning that names the
nodes, as without `--run-ahead` (the control).
"""

from harness import *

SCRIPT = """
import sys, ray
ray.init(address=sys.argv[1])
double = ray.remote(lambda x: 2 * x)
print(ray.get(double.remote(0)), ray.get_runtime_context().get_node_id(), flush=True)
sys.stdin.readline()
print(ray.get(double.remote(1)))
"""


def main():
    address = up(3, 2)
    with open(f"{DIR}/script.py", "w") as file:
        file.write(SCRIPT)
    command = [
        sys.executable,
        "-m",
        "upwell",
        "run",
        *([] if CONTROL else ["--run-ahead"]),
        f"{DIR}/script.py",
        address,
    ]
    script = subprocess.Popen(command, stdin=-1, stdout=-1, stderr=open(f"{DIR}/told", "w"), text=True)
    home = script.stdout.readline().split()[1]
    for node in json.loads(cli("status", "--json"))["nodes"]:
        if node["id"] != home:
            psutil.Process(node["pid"]).kill()
    time.sleep(1)
    print(file=script.stdin, flush=True)
    time.sleep(40)
    told = open(f"{DIR}/told").read().strip()
    print(f"after 40 s the script had been told: {told[:120]!r}")
    return "is not saving" not in told


run(main)
