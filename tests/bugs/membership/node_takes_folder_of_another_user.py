# Bug S4: fixed.
"""Another local user has made the folder that root then gives to `upwell node --dir`, and left a key in it. The node
adopts both, so that user's key runs code as root. Right: the node refuses the folder, as `upwell up` does, or at
least does not use that key."""

from tools.machines import *

NOBODY = 65534


def main():
    own = Machine(1)  # the other user makes a key, by running a node of their own
    theirs = own.found("--copies", 1)
    power_off(own)
    sh(f"rm -r {os.environ['HOME']}/.upwell")

    machine = Machine(1, dir=f"{DIR}/shared/upwell")
    if not CONTROL:
        sh(f"mkdir -p {machine.dir} && cp {KEY} {machine.dir}/cluster.key && chown -R {NOBODY} {machine.dir}")
    machine.start("--copies", 1)
    time.sleep(3)

    os.environ.update(UPWELL_KEY_FILE=KEY, HOME=f"{DIR}/nowhere")
    got = ask(theirs, "import os; print('uid', ray.get(ray.remote(lambda: os.getuid()).remote()))", 20)
    print(f"a task sent with the other user's key: {got!r}, expected a refusal")
    return got.startswith("uid")


run(main)
