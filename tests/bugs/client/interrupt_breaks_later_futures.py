# Bug C4: fixed.
"""A user presses Ctrl-C while a loop makes futures from refs, as in a notebook, and goes on. No fault. One such
interrupt kills the thread that completes futures, so no later future or `await` of any ref finishes. They should."""

from tools.outcomes import *


def main():
    ray.init(num_cpus=2)
    signal.signal(signal.SIGALRM, signal.default_int_handler)  # Ctrl-C, at a time that can be set
    ref = ray.put(1)
    for presses in range(1, 101):
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.002)
            while True:
                time.sleep(1) if CONTROL else ref.future()
        except KeyboardInterrupt:
            pass
        if (got := outcome(lambda: ray.put(7).future().result(), 10)) != 7:
            break
    print("after", presses, "interrupts")
    return differs(got, 7)


run(main)
