# Bug R2454: fixed.
"""A task's child sends it SIGINT, which ended the worker. It should raise `KeyboardInterrupt`."""

from tools.projects import *
import multiprocessing


def interrupt_parent():
    time.sleep(0.2)
    os.kill(os.getppid(), signal.SIGINT)


@ray.remote(max_retries=0)
def await_interrupt(is_command):
    try:
        if is_command:
            subprocess.Popen("sleep 0.2; kill -INT $PPID", shell=True)
        else:
            multiprocessing.get_context("fork").Process(target=interrupt_parent).start()
        time.sleep(30)
    except KeyboardInterrupt:
        return "interrupted"


def main():
    start(1, 2, "--copies", 1)
    return differs([outcome(lambda: get(await_interrupt.remote(it)), 60) for it in (False, True)], ["interrupted"] * 2)


run(main)
