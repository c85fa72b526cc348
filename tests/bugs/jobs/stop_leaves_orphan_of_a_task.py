# Bug O7: fixed.
"""A task of a submitted job starts a command with `&`, so that the shell which started it has gone. `upwell stop JOB`
leaves it running. It should end."""

from tools.commands import *

JOB = """
    import subprocess, sys, time, upwell

    @upwell.remote
    def serve(ending):
        subprocess.Popen("sleep 601 " + ending, shell=True)
        time.sleep(600)

    upwell.get(serve.remote(sys.argv[1]))
"""


def is_running():
    return any(process.info["cmdline"] == ["sleep", "601"] for process in psutil.process_iter(["cmdline"]))


def main():
    up()
    _, job, _ = command("submit", "--dir", DIR, script("job.py", JOB), ";" if CONTROL else "&")
    assert until(is_running)
    status, _, _ = command("stop", job.strip(), "--dir", DIR)
    has_ended = until(lambda: not is_running(), 3)
    print(f"stop gave status {status}, and the command has ended: {has_ended}")
    return status != 0 or not has_ended


run(main)
