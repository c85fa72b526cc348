# Bug O7078: fixed.
"""`upwell slurm --resume` is 45 s from its time limit. Slurm's controller is busy, and one `squeue` fails with
"Socket timed out". It takes one ordinary fault. The data is safe. Seen: it does not ask again before the limit.
Right: it does. In the control no question fails. Small scripts stand in for Slurm's commands.
"""

from tools.lab_software import *

SQUEUE = """
    #!/bin/sh
    echo >> asked
    [ -e end ] || echo $(($(date +%s) + 45)) > end
    [ $(wc -l < asked) = FAILS ] && echo "slurm_load_jobs error: Socket timed out on send/recv operation" >&2 && exit 1
    printf '0:%02d\\n' $(($(cat end) - $(date +%s)))
"""


def main():
    write("bin/squeue", SQUEUE.replace("FAILS", "0" if CONTROL else "2")).chmod(0o755)
    write("bin/scontrol", '#!/bin/sh\n[ "$1" = requeue ] && touch requeued\n').chmod(0o755)
    write("train.py", "import time\ntime.sleep(200)\n")
    srun_task(0, 1, "--resume", "run", "train.py", PATH=f"{ROOT}/bin:{os.environ['PATH']}")
    assert wait_until(Path("end").exists, 100)
    return differs(wait_until(Path("requeued").exists, 45), True)


run(main)
