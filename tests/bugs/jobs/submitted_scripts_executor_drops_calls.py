# Bug C1701: fixed.
"""A submitted script gives 20 calls to an `Executor`, from a thread that outlives its main code or from an exit
handler. Only two or three ran, and the job ended with 0. All should run."""

from tools.projects import *

SCRIPT = """
    import atexit, sys, threading, time
    from upwell.util.executor import Executor

    def upload(number, path):
        time.sleep(0.2)
        with open(path, "a") as file:
            print(number, file=file)

    def upload_all():
        time.sleep(1)
        for number in range(20):
            executor.submit(upload, number, sys.argv[2])
        print("accepted")

    executor = Executor(max_workers=2)
    if sys.argv[1] == "thread":
        threading.Thread(target=upload_all).start()
    else:
        atexit.register(upload_all)
"""


def main():
    os.environ["UPWELL_ADDRESS"] = up()
    command, got = [sys.executable] if CONTROL else [UPWELL, "submit", "--dir", DIR, "--wait"], {}
    for kind in "thread", "atexit":
        folder = project({"main.py": SCRIPT, "out": ""})
        done = subprocess.run(
            [*command, "main.py", kind, folder / "out"], cwd=folder, stdout=subprocess.PIPE, text=True
        )
        count = lambda: len((folder / "out").read_text().split())
        until(lambda: count() == 20, 15)
        got[kind] = done.returncode, done.stdout.strip(), count()
    return differs(got, dict.fromkeys(got, (0, "accepted", 20)))


run(main)
