# Bug O144: fixed.
"""In a submitted script, `shutdown()` ends neither its actors nor its placement groups. A sweep that calls `init` and
`shutdown` for each run waits for ever in its second, or fails on its actor's name. Each run should have both, and
a call that the last has left should be answered. So it should be after a crash, and under `upwell run`."""

from tools.commands import *

SWEEP = """
    import os, time
    import ray
    from ray.util.placement_group import placement_group

    @ray.remote(num_cpus=0)
    class Server:
        def note(self, run):
            time.sleep(0.3)
            with open("notes", "a") as file:
                file.write(str(run))

    for run in range(3):
        ray.init(namespace="sweep")
        ray.get(placement_group([{"CPU": 2}] * 3).ready())
        server = Server.options(name="server").remote()
        note = server.note.remote(run)
        if run == 2:
            ray.get(note)
            with ray.unrecorded():
                if "crashes" in os.listdir():
                    os.remove("crashes")
                    os.system(f"kill -9 {os.getpid()}")
        ray.shutdown()
    print(open("notes").read())
"""


def main():
    up(3, 2)
    if not CONTROL:
        (WORK / "crashes").touch()
    verb = ["run"] if CONTROL else ["submit", "--wait"]
    return differs(command(*verb, "--dir", DIR, script("sweep.py", SWEEP), timeout=40)[:2], (0, "012\n"))


run(main)
