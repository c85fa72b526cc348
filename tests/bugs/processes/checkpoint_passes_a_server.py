# Bug O420: fixed.
"""An actor starts a server, keeps no handle to it, and is checkpointed. Its worker is killed, and the server with it,
though the constructor will not run again. Right: the server lasts, and the steps go on from 4."""

from tools.simulator_server import *


class Forgetful:
    def __init__(self, line):
        if line.endswith("--daemon"):
            os.waitpid(os.posix_spawn("/bin/sh", ["sh", "-c", line], os.environ), 0)
        else:
            subprocess.Popen(line, shell=True)
        assert until(is_served)

    step, pid = take_step, own_pid


def main():
    start()
    Path(DIR, "server.py").write_text(SERVER)
    got = []
    for checkpoint, flag in ("pickle_every_call", ""), ("snapshot", "--daemon"):
        actor = ray.remote(checkpoint=checkpoint)(Forgetful).remote(f"exec {sys.executable} {DIR}/server.py {flag}")
        assert get([actor.step.remote() for _ in range(3)]) == [1, 2, 3]
        restores_from = lambda: [row["restores_from"] for row in json.loads(cli("list", "actors", "--json"))]
        assert until(lambda: get(actor.pid.remote()) and set(restores_from()) - {"constructor", None}), restores_from()
        if not CONTROL:
            os.kill(get(actor.pid.remote()), signal.SIGKILL)
        got.append(get([actor.step.remote() for _ in range(3)]))
        ray.kill(actor)
        end_server()
    return differs(got, [[4, 5, 6]] * 2)


run(main)
