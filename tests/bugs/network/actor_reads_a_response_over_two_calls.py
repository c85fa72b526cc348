# Bug F35: fixed.
"""An actor opens a streamed response by httpx in one call, reads it in the next, and loses its node. Its replay posts
again, gets another answer, and is dead for good. Right: one post, and the actor has its answer."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
class Reader:
    def ask(self, url):
        import httpx

        self.client = httpx.Client()
        self.response = self.client.send(self.client.build_request("POST", url), stream=True)

    def read(self):
        return self.response.read()

    def wait(self):
        pause()
        return self.response.text


def main():
    start()
    posts = []
    _, url = serve(lambda method, path: posts.append(path) or str(len(posts)))
    reader = Reader.remote()
    get([reader.ask.remote(url), reader.read.remote()])
    ref = reader.wait.remote()
    pause.kill_node()
    return differs("answer and posts", (outcome(ref), len(posts)), ("1", 1))


run(main)
