# Bug F11: fixed.
"""A call with no retries runs a script, which writes a file on its machine's disk. After a snapshot the machine dies.
The file was gone. Right: it follows the actor."""

from tools.shared_folder import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1"


@ray.remote
class Exporter:
    def export(self):
        subprocess.run(["sh", f"{SHARED}/export.sh"], check=True)

    def work(self):
        return sum(range(3_000_000))

    def read(self):
        return Path(OWN, "model").read_text()


def main():
    doomed = machines()[-1]
    Path(SHARED, "export.sh").write_text(f"printf weights > {OWN}/model\n")
    exporter = on(doomed, Exporter).remote()
    get(exporter.export.options(max_task_retries=0).remote())
    keep_busy([exporter])
    kill(doomed)
    return differs(answer(exporter.read.remote()), "weights")


run(main)
