# Bug K901: fixed.
"""A task forks children while a command of its makes files. One that was forked just as the worker noted such a file
waited for ever as it ended. Right: all of them end."""

from tools.kill_storm import *

from upwell._native import OwnFiles

FORKING_S = 5


@ray.remote
def fork_beside_command():
    with tempfile.TemporaryDirectory() as place:
        maker = subprocess.Popen("while :; do : > $((n += 1)); done", shell=True, cwd=place)
        with ray.unrecorded():
            while not os.path.exists(f"{place}/3"):
                time.sleep(0.01)
            began_s = time.monotonic()
            while time.monotonic() < began_s + FORKING_S:
                if not (child := os.fork()):
                    OwnFiles.take_written()  # As a `multiprocessing` child does at its end.
                    os._exit(0)
                os.waitpid(child, 0)
        maker.kill()
        maker.wait()
    return "ended"


def main():
    start(1)
    return differs("outcome", outcome(fork_beside_command.remote(), 120), "ended")


run(main)
