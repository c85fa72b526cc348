# Bug F2401: fixed.
"""A task fetches a data set to its machine's disk unless the index is there, and notes its use in that index.
The machine dies. The replay was told that the index existed, so it fetched nothing. Right: it fetches them again."""

from tools.moves import *


def open_cache():
    index = Path(OWN, "index.json")
    if not index.exists():
        for shard in "ab":
            Path(OWN, shard).write_text(shard * 3)
        index.write_text(json.dumps({"shards": ["a", "b"]}))
    entries = json.loads(index.read_text())
    index.write_text(json.dumps(entries | {"last used": time.time()}))
    return entries["shards"]


@ray.remote
def train():
    shards = open_cache()
    Path(SHARED, "begun").touch()
    while not Path(SHARED, "over").exists():
        time.sleep(0.1)
    return [Path(OWN, shard).read_text() for shard in shards]


def main():
    machines()
    get(ray.remote(open_cache).options(**on(2)).remote())
    task = train.options(**on(2)).remote()
    until(Path(SHARED, "begun").exists)
    kill_machine(2)
    Path(SHARED, "over").touch()
    return differs(outcome(task), ["aaa", "bbb"])


run(main)
