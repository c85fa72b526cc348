# Bug O3504: fixed.
"""An actor steps a simulator in a child process, under the seccomp rules of the shipped pod, and its node is lost. The
child started afresh. It should go on. And a node under rules that do not allow that should say so as it starts."""

import ctypes
import errno
import struct

import yaml
from tools.commands import *

UNSHARE, KCMP, USERFAULTFD, CLONE3, PIDFD_GETFD = 272, 312, 323, 435, 438
SIMULATOR = """
import random, sys
total = 0
for line in sys.stdin:
    total += (reward := random.randrange(1000))
    print(reward, total, flush=True)
"""


@ray.remote
class Environment:
    def __init__(self):
        self.child = subprocess.Popen([sys.executable, "-c", SIMULATOR], stdin=-1, stdout=-1, text=True, bufsize=1)

    def step(self):
        self.child.stdin.write("step\n")
        return [int(word) for word in self.child.stdout.readline().split()]


def confine(capabilities):
    """What containerd's default profile refuses, of the calls that Upwell makes."""
    forbidden = [UNSHARE, USERFAULTFD, *(() if "SYS_PTRACE" in capabilities else (KCMP, PIDFD_GETFD))]
    step = struct.Struct("HBBI").pack
    load_number, jump_if_equal, leave, with_errno, allow = 0x20, 0x15, 0x06, 0x50000, 0x7FFF0000
    steps = [step(load_number, 0, 0, 0)]
    for number, error in (dict.fromkeys(forbidden, errno.EPERM) | {CLONE3: errno.ENOSYS}).items():
        steps += [step(jump_if_equal, 0, 1, number), step(leave, 0, 0, with_errno | error)]
    steps.append(step(leave, 0, 0, allow))
    code, no_new_privileges, set_seccomp = ctypes.create_string_buffer(b"".join(steps)), 38, 22
    prctl, program = ctypes.CDLL(None).prctl, struct.pack("HP", len(steps), ctypes.addressof(code))
    assert prctl(no_new_privileges, 1, 0, 0, 0) == 0 and prctl(set_seccomp, 2, program, 0, 0) == 0


def complaints(capabilities, **variables):
    options = dict(preexec_fn=lambda: confine(capabilities), env=os.environ | variables)
    node = launch(UPWELL, "node", "--dir", new_scratch(), "--copies", 1, "--listen", "127.0.0.1:0", **options)
    assert until(lambda: b"listens on" in os.pread(node.files[0].fileno(), 4096, 0))
    node.kill()
    said = finish(node)[2]
    return [it for it in ("cannot hold child processes", "without interception") if it in said]


def main():
    manifests = yaml.safe_load_all((Path(__file__).parents[3] / "deploy/kubernetes/upwell.yaml").read_text())
    (pods,) = (it["spec"]["template"]["spec"] for it in manifests if it["kind"] == "StatefulSet")
    capabilities = pods["containers"][0]["securityContext"]["capabilities"].get("add", [])
    said = [complaints(capabilities), complaints([]), complaints(capabilities, UPWELL_NET="off")]
    confine(capabilities)
    start(4)
    environment = Environment.remote()
    rewards = sum(get(environment.step.remote())[0] for _ in range(20))
    kill(node_of("actors", "Environment"))
    reward, total = get(environment.step.remote(), 60)
    return differs([total - reward, said], [rewards, [[], ["cannot hold child processes"], ["without interception"]]])


run(main)
