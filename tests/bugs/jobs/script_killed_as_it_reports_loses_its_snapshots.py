# Bug S7008: fixed.
"""WRONG answer in silence, or an ERROR. One ordinary fault: a submitted script's worker is killed as it ends. It has
the signs of the promise check's untraced failure (seed 9301, listed under B6704). A script prints six keys that it
has drawn natively, and then a long report. It is killed while its result is being stored, and runs again from its
start. The job ends with status 0. `upwell logs` has the first keys, which anyone could have read, and `upwell wait`
six others. A script that has written its draws to a file fails for good instead. That needs no long report: 14 of
132 small scripts failed so, when killed at a random moment of their ending. Right: it goes on from its last output
snapshot, as it does if it is killed a moment earlier. The control kills nothing.
"""

from tools.ext4_machines import *

JOB = """
import ctypes, os, sys, time, upwell

for _ in range(6):
    ctypes.CDLL(None).getrandom(key := ctypes.create_string_buffer(8), 8, 0)
    print("key", key.raw.hex(), flush=True)
    time.sleep(0.1)
with upwell.unrecorded(saves=False), open(sys.argv[1], "w") as file:
    file.write(str(os.getpid()))
time.sleep(0.3)
print(os.urandom(5_000_000).hex())
"""


def has_spooler(pid):
    with contextlib.suppress(OSError):
        return any("spool" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/comm"))


def keys_in(text):
    return [line[-4:] for line in text.splitlines() if line.startswith("key")]


def main():
    machines()
    Path(SHARED, "job.py").write_text(JOB)
    for turn in range(12):
        job = ask("submit", f"{SHARED}/job.py", f"{SHARED}/{turn}.at")[1].strip()
        pid, deadline = reached(turn), time.monotonic() + 10
        while has_spooler(pid) and time.monotonic() < deadline:  # That thread ends just ahead of the result.
            pass
        with contextlib.suppress(ProcessLookupError):
            CONTROL or os.kill(pid, signal.SIGKILL)
        status, output, _ = ask("wait", job)
        logged = keys_in(ask("logs", job)[1])
        assert len(logged) == 6
        given = list(dict.fromkeys(keys_in(output)))  # Repeats are scripts_long_output_is_kept_twice.py's.
        if differs(f"script {turn + 1}: its status, and the keys that `wait` gives", (status, given), (0, logged)):
            return True


run(main)
