# Bug K285: fixed.
"""An actor's `__upwell_save__` leaves out a pending future, whose callback is one of its methods. That was pickled
all the same, so it had no checkpoint."""

from tools.placement import *


@ray.remote(num_cpus=0)
def background(go):
    until(lambda: os.path.exists(go), 60)


@ray.remote(num_cpus=0)
class Sessions:
    def __init__(self):
        self.__upwell_restore__([])

    def __upwell_save__(self):
        return self.tokens

    def __upwell_restore__(self, tokens):
        self.tokens, self.ids = tokens, (n for n in range(10**9))  # No generator can be pickled.

    def watch(self, refs):
        refs[0].future().add_done_callback(self._log)

    def _log(self, future):
        print("the background job has ended")

    def login(self):
        with ray.unrecorded():
            self.tokens.append(os.urandom(4).hex())
        return self.tokens[-1]

    def read(self):
        return self.tokens


def main():
    start(3, 2)
    job = background.options(scheduling_strategy=on(here())).remote(DIR + "/go")
    actor = Sessions.options(checkpoint="pickle_every_call", scheduling_strategy=on(node := another_node())).remote()
    get(actor.watch.remote([job]))
    tokens = [get(actor.login.remote()) for _ in range(3)]
    kill(node)
    return differs(answer(actor.read.remote()), tokens)


run(main)
