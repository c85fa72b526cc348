# Bug F11: fixed.
"""An actor that asks for pickles has a command write a file that is too large to record, and its machine dies. The
command runs again, and the driver must be told."""

from tools.shared_folder import *


@ray.remote(checkpoint="pickle")
class Dataset:
    def make(self):
        subprocess.run(["truncate", "-s", "70M", f"{OWN}/data"], check=True)

    def ping(self):
        pass


def main():
    doomed = machines()[-1]
    dataset = on(doomed, Dataset).remote()
    get(dataset.make.remote())
    os.dup2(os.open(told := f"{DIR}/told", os.O_WRONLY | os.O_CREAT), 2)
    kill(doomed)
    get(dataset.ping.remote())
    return differs(bool(until(lambda: CONTROL or "They run again" in Path(told).read_text())), True)


run(main)
