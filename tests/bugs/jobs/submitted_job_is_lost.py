# Bug S7002: fixed.
"""`upwell submit` prints an ID and exits with 0, while its node dies. The job is never listed, and one with a claim
never runs. Takes: one ordinary fault (any change of the shard's primary), in a window of milliseconds. Seen: eight
lanes submit jobs with `--cpus` while their node dies again and again. A job that was given an ID is not listed, and
has not run. `upwell wait ID` says "its constructor could not be run: this ID has expired". A whole run of
promises/run.py lost one too. It needs no pause of the commands, but is rarer without. Right: every job that has an
ID is listed, and runs.
"""

import threading

from tools.job_listings import *


def signalled(process, number):
    try:
        process.send_signal(number)
        return True
    except psutil.NoSuchProcess:
        return False


def main():
    up(3, 2)
    write("job.py", "import sys; open(sys.argv[1], 'w')")
    ids, is_over, lost, end = {}, threading.Event(), [], time.monotonic() + (20 if CONTROL else 130)

    def keep_submitting(lane):
        for number in range(1000):
            if is_over.is_set():
                return
            done = command("submit", "--cpus", "0.001", "job.py", marker := f"{DIR}/ran-{lane}-{number}")
            if done.returncode == 0:
                ids[done.stdout.strip()] = marker

    def unlisted():
        given = set(ids)
        return given - {row["id"] for row in listed("jobs")}

    lanes = [threading.Thread(target=keep_submitting, args=[lane]) for lane in range(8)]
    [lane.start() for lane in lanes]
    deaths = 0
    while time.monotonic() < end and not lost:
        time.sleep(1.5)
        if not CONTROL:
            # The commands stand still for a moment, which widens the window to the saves that they wait for.
            commands = [it for it in psutil.Process().children() if signalled(it, signal.SIGSTOP)]
            time.sleep(0.3)
            signalled(
                family(node := "00000001")[0], signal.SIGSTOP
            )  # The first address. A machine that dies falls silent.
            [signalled(it, signal.SIGCONT) for it in commands]
            time.sleep(1)
            kill(node)
            up(3, 2)
            deaths += 1
        lost = unlisted() and (time.sleep(2) or unlisted())
    is_over.set()
    [lane.join() for lane in lanes]
    time.sleep(10)
    for id in sorted(lost := unlisted())[:2]:
        try:
            waited = command("wait", id, timeout=10)
            outcome = f"gives {waited.returncode} {waited.stderr.strip()[-200:]!r}"
        except subprocess.TimeoutExpired:
            outcome = "hangs"
        print(f"{id}: has run: {os.path.exists(ids[id])}; `wait` {outcome}")
    print(f"after {deaths} deaths, {len(lost)} of {len(ids)} jobs that were given an ID are not listed")
    return bool(lost)


run(main)
