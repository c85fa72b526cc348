# Bug R7715: fixed.
"""LOST data, and a WRONG reply. One ordinary fault: a node dies. Default settings. An actor keeps a filter open
(`sort`), and each call runs a command whose `stdout` is that child's `stdin`. After a death the filter is started
again, but the finished commands are skipped, so its output lacks all that they had sent. The only warning is that
sort "may take effect twice". With `--own` the pipe is the actor's own, and nothing warns. A memfd that is passed by
`pass_fds` is alike. Right: all eight lines. The control kills nothing.
"""

from harness import *


@ray.remote
class Collector:
    def __init__(self, is_own):
        self.filter = None if is_own else subprocess.Popen(["sort"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.source, self.sink = os.pipe() if is_own else (None, self.filter.stdin)

    def simulate(self, episode):
        subprocess.run(["echo", str(episode)], stdout=self.sink, check=True)

    def finish(self):
        return self.filter.communicate()[0] if self.filter else os.read(self.source, 100)


def main():
    start(4)
    collector = Collector.remote("--own" in sys.argv)
    get([collector.simulate.remote(episode) for episode in range(4)])
    kill(node_of("actors", "Collector"))
    get([collector.simulate.remote(episode) for episode in range(4, 8)])
    return differs(get(collector.finish.remote()).decode().split(), list("01234567"))


run(main)
