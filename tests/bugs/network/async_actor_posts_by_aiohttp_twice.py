# Bug F12: fixed.
"""An async actor posts to a server by aiohttp, and loses its node in the same call. Its replay posted again.
Right: the server has one post."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
class Gateway:
    async def ask(self, url):
        import aiohttp

        async with aiohttp.ClientSession() as session, session.post(url) as response:
            answer = await response.text()
        pause()
        return answer


def main():
    start()
    posts = []
    _, url = serve(lambda method, path: str(posts.append(path)))
    gateway = Gateway.remote()
    ref = gateway.ask.remote(url)
    pause.kill_node()
    until(lambda: len(posts) > 1 or ray.wait([ref], timeout=0)[0])
    return differs("posts", len(posts), 1) or outcome(ref) != "None"


run(main)
