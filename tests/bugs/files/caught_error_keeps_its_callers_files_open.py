# Bug R2351: fixed.
"""No failure. A function writes a report to a file that it leaves to be closed on return, and asks for the terminal's
width on the way, as argparse, tqdm and pandas do. Right: the file is whole when the function has returned."""

from tools.shared_folder import *


def write_report(path):
    report = open(path, "w")  # noqa: SIM115
    width = 80 if CONTROL else shutil.get_terminal_size().columns
    report.write("loss 0.25"[:width])


@ray.remote
def task(path):
    write_report(path)
    return Path(path).read_text()


@ray.remote
class Reporter:
    def write(self, path):
        write_report(path)


def main():
    os.environ.pop("COLUMNS", None)
    cluster(1)
    reporter = Reporter.remote()
    get(reporter.write.remote(f"{SHARED}/actor"))
    got = [get(task.remote(f"{SHARED}/task"))]
    time.sleep(2)
    got += [Path(SHARED, name).read_text() for name in ("task", "actor")]
    return differs(got, ["loss 0.25"] * 3)


run(main)
