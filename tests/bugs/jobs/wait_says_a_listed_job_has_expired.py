# Bug O7601: fixed.
"""`upwell wait` is started just as a job's result passes `--retention-s`. It says "this ID has expired" and exits
with 1, with no output, though the job ended with 0 and is listed. So do later ones. Right: its output and status, as
when no `wait` comes at that moment. The control has the default retention, which the case does not outlast.
"""

from tools.operating import *


def main():
    cluster = Cluster().up("--nodes", 3, "--cpus", 2, *([] if CONTROL else ["--retention-s", 1]))
    Path("job.py").write_text(
        f"import os, time\nwhile not os.path.exists('{WORK}/go'): time.sleep(0.01)\nprint('done')"
    )
    cluster.must("submit", "--name", "job", "job.py")
    time.sleep(6)
    waits = []
    for number in range(30):
        command = [UPWELL, "wait", "job", "--dir", cluster.dir]
        waits.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        time.sleep(0.1)
        if number == 0:
            (WORK / "go").touch()
    outcomes = {(it.communicate(timeout=60)[0].strip(), it.returncode) for it in waits}
    print("afterwards:", cluster.upwell("wait", "job"))
    return differs(outcomes, {("done", 0)})


run(main)
