# Bug O424: fixed.
"""Only `RAY_ADDRESS` names the cluster, as it did under Ray. The script gets a private node with no copies, and is not
told. Right: it uses the cluster, and fails if that names none."""

from tools.commands import *


def count_nodes(address):
    code = "import upwell; print(len(upwell.nodes()))"
    status, printed, _ = finish(launch(sys.executable, "-c", code, env=os.environ | {"RAY_ADDRESS": address}))
    return printed.strip() if status == 0 else "an error"


def main():
    return differs([count_nodes(up()), count_nodes("127.0.0.1:6379"), count_nodes("local")], ["3", "an error", "1"])


run(main)
