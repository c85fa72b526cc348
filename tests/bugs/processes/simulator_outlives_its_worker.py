# Bug O420: fixed.
"""An actor's worker alone is killed, as by a segfault. Its simulator lives on, so the new one cannot bind, and the
replay steps the old one again. Right: the steps go on from 4, however the simulator was started."""

from tools.simulator_server import *


def main():
    start()
    kill = psutil.Process.kill
    got = {
        "child": steps_after(kill),
        "session": steps_after(kill, start_new_session=True, env={}),
        "daemon": steps_after(kill, "--daemon"),
        "daemon of a command that has ended": steps_after(kill, "--daemon", waits=True),
    }
    return differs(got, {how: [4, 5, 6] for how in got})


run(main)
