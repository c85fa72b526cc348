# Bug R5: fixed.
"""A method makes calls for ever, and sleeps between them. That is hardly counted as work, so it has no savepoint for
minutes, and a replay would sleep for all that time again."""

from tools.tallies import *


@ray.remote
class Storage:
    def save(self, game):
        pass


@ray.remote
class Player:
    def play(self, storage):
        while True:
            time.sleep(0.2)
            storage.save.remote("game")


def main():
    start()
    player = Player.remote()
    player.play.remote(Storage.remote())
    deadline = time.monotonic() + 60
    while "savepoint" not in cli("list", "actors") and time.monotonic() < deadline:
        time.sleep(1)
    return differs("savepoint" in cli("list", "actors"), True)


run(main)
