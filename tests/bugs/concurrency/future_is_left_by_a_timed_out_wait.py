# Bug K285: fixed.
"""A plain actor has waited for a ref under `asyncio.run`, with a timeout. The future that it left behind kept it from
being pickled. So it was replayed, and died of that."""

import asyncio

from tools.placement import *


@ray.remote(num_cpus=0)
def background():
    time.sleep(60)


@ray.remote(num_cpus=0)
class Sessions:
    tokens = ()

    def is_done(self, refs):
        async def look():
            done, _ = await asyncio.wait([asyncio.wrap_future(refs[0].future())], timeout=0.1)
            return bool(done)

        return asyncio.run(look())

    def login(self):
        with ray.unrecorded():
            self.tokens += (os.urandom(4).hex(),)
        return self.tokens[-1]

    def read(self):
        return list(self.tokens)


def main():
    start(3, 2)
    job = background.options(scheduling_strategy=on(here())).remote()
    actor = Sessions.options(scheduling_strategy=on(node := another_node())).remote()
    assert not get(actor.is_done.remote([job]))
    tokens = [get(actor.login.remote()) for _ in range(3)]
    kill(node)
    return differs(answer(actor.read.remote()), tokens)


run(main)
