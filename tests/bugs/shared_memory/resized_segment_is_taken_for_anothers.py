# Bug K370: fixed.
"""An actor replaces its named segment by a larger one, and its worker dies in that call. The restore takes that for
somebody else's, so the call's second run cannot create it. It should succeed."""

from multiprocessing.shared_memory import SharedMemory

from tools.placement import *


@ray.remote(num_cpus=0, checkpoint="pickle_every_call")
class Table:
    def __init__(self, name):
        self.name, self.memory = name, None

    def resize(self, size, flag=None):
        if self.memory:
            self.memory.close()
            self.memory.unlink()
        self.memory = SharedMemory(self.name, create=True, size=size)
        with ray.unrecorded():
            if flag and not os.path.lexists(flag):
                os.symlink(ray.get_runtime_context().get_node_id(), flag)
                time.sleep(3)
        return self.memory.size


def main():
    start()
    name, flag = os.path.basename(DIR), Path(DIR, "flag")
    table = Table.options(scheduling_strategy=on(another_node())).remote(name)
    get(table.resize.remote(8))
    call = table.resize.remote(16, str(flag))
    assert until(flag.is_symlink)
    kill(os.readlink(flag))
    size = answer(call)
    Path("/dev/shm", name).unlink(missing_ok=True)
    return differs(size, 16)


run(main)
