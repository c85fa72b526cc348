# Bug F7415: fixed.
"""ERROR, from one power cut. A task opens a temporary file on its machine's disk, makes a call, and only then writes
to it, and puts it in place by `os.replace`. The power fails after the call, and the machine comes back. The file's
name had not been synced, so the replay takes the file for one that another has removed. Its writes are dropped, and
the move raises `FileNotFoundError`. Right: the file, as before d63739e2. The control has no fault.
"""

from tools.ext4_machines import *

KIND = os.environ.get("KIND", "temporary")


@ray.remote(num_cpus=0)
def compute():
    return "result"


@ray.remote
def save():
    Path(LOCAL, "earlier").touch()  # The first use of a volume labels it, which happens to sync it.
    with (
        tempfile.NamedTemporaryFile("w", dir=LOCAL, delete=False)
        if KIND == "temporary"
        else open(f"{LOCAL}/part", KIND) as file
    ):
        result = ray.get(compute.remote())
        pause_at("save")
        file.write(result)
    os.replace(file.name, f"{LOCAL}/output")
    return Path(LOCAL, "output").read_text()


def main():
    machines()
    saved = save.options(**on(2)).remote()
    reached("save")
    if not CONTROL:
        kill_machine(3)  # So that it comes back to the same disk.
        kill_machine(2)
        drop_unsynced(2)
        boot(2)
    release("save")
    return differs("its file", outcome(saved), "result")


run(main)
