# Bug C18: fixed.
"""A script has daemon threads that submit generators, and reaches its end. No fault. The process dies of SIGABRT as it
exits. It should exit with 0."""

from tools.outcomes import *

DRIVER = """
    import sys, threading, time
    import upwell as ray

    @ray.remote
    def stream():
        yield 1

    def submit():
        with ray.batch():
            while True:
                stream.remote()

    ray.init(num_cpus=1)
    sys.setswitchinterval(1e-5)
    for _ in range(int(sys.argv[1])):
        threading.Thread(target=submit, daemon=True).start()
    time.sleep(0.1)
"""


def main():
    return differs([script(DRIVER, 0 if CONTROL else 3).returncode for _ in range(5)], [0] * 5)


run(main)
