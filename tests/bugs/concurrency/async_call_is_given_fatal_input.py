# Bug R10: fixed.
"""A call of an async actor leaves a marker, waits for a task and crashes. Each retry is shown that there is no marker,
so the call fails. It should get past its crash."""

from tools.crashes import *


@ray.remote
def echo(value):
    return value


@ray.remote(max_restarts=3, max_task_retries=3)
class Server:
    async def serve(self, marker):
        if not os.path.exists(marker) and not CONTROL:
            open(marker, "w").close()
            await echo.remote(0)
            os._exit(1)
        return "past it"


def main():
    start()
    try:
        return differs(get(Server.remote().serve.remote(f"{DIR}/marker")), "past it")
    except ray.exceptions.RayActorError as error:
        return differs(error, "past it")


run(main)
