# Bug K1407: fixed.
"""An actor with pickles keeps sessions in a dict by id, and gives out the keys. After its node's death none found its
session."""

from tools.shared_folder import *


class Session:
    def __init__(self, user):
        self.user = user


@ray.remote(checkpoint="pickle")
class Server:
    def __init__(self):
        self.sessions = {}

    def open(self, user):
        session = Session(user)
        self.sessions[id(session)] = session
        return id(session)

    def user_of(self, key):
        return self.sessions[key].user if key in self.sessions else None


def main():
    _, doomed, _ = cluster()
    server = on(doomed, Server).remote()
    keys = [get(server.open.remote(user)) for user in "abc"]
    kill(doomed)
    return differs(answer([server.user_of.remote(key) for key in keys]), list("abc"))


run(main)
