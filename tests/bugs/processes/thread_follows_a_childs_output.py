# Bug R22: fixed.
# It needs spare cores.
"""An actor's thread collects the lines of a child, and its calls say how many have come. After a node kill the replay
counts others, and the actor is dead for good. It should go on."""

import threading

from tools.tallies import *


@ray.remote
class Follower:
    def __init__(self):
        self.child, self.lines = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0), []
        threading.Thread(target=lambda: self.lines.extend(self.child.stdout), daemon=True).start()

    def say(self):
        self.child.stdin.write(b"line\n")
        return len(self.lines)


def main():
    start()
    follower = Follower.remote()
    get([follower.say.remote() for _ in range(100)])
    kill(node_of("actors", "Follower"))
    return differs(type(answer(follower.say.remote(), 15)), int)


run(main)
