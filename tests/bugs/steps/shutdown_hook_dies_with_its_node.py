# Bug G13: fixed.
"""An actor buffers rows, and writes them out in `__ray_shutdown__`. Its node dies while that runs. The hook is not run
again, and nothing is said. The actor should be recovered, and its acknowledged rows written.
The call that the hook had made should not be made again."""

from tools.placement import *


@ray.remote
class Log:
    lines = ()

    def add(self, line):
        self.lines += (line,)
        return self.lines


class Writer:
    def __init__(self, folder, log):
        self.folder, self.log, self.rows = folder, log, []

    def add(self, row):
        self.rows.append(row)

    def __ray_shutdown__(self):
        ray.get(self.log.add.remote("closing"))
        with ray.unrecorded():
            (self.folder / "begun").touch()
            until((self.folder / "go").exists)
        (self.folder / "rows").write_text(json.dumps(self.rows))


class AsyncWriter(Writer):
    async def __ray_shutdown__(self):
        super().__ray_shutdown__()


def main():
    start(3, 2)
    node, log = another_node(), Log.remote()
    kinds = [(Writer, {}), (Writer, {"max_concurrency": 2}), (AsyncWriter, {})]
    folders = [Path(tempfile.mkdtemp(dir=DIR)) for _ in kinds]
    for (cls, options), folder in zip(kinds, folders, strict=True):
        writer = ray.remote(scheduling_strategy=on(node), **options)(cls).remote(folder, log)
        for row in range(5):
            get(writer.add.remote(row))
        del writer
        assert until((folder / "begun").exists)
    kill(node)
    for folder in folders:
        (folder / "go").touch()
    rows = [until(lambda it=it: (it / "rows").exists() and (it / "rows").read_text(), 20) for it in folders]
    return differs((rows, get(log.add.remote("end"))), (["[0, 1, 2, 3, 4]"] * 3, ("closing",) * 3 + ("end",)))


run(main)
