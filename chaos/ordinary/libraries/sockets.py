"""Servers and watchers that a job runs for itself."""

import queue
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

from chaos.ordinary.libraries.workload import Workload


class ZeroMqAdder(Workload):
    def set_up(self) -> None:
        import zmq

        self.context, self.numbers = zmq.Context(), []
        self.server, self.client = self.context.socket(zmq.REP), self.context.socket(zmq.REQ)
        self.server.bind("inproc://adder")
        self.client.connect("inproc://adder")
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while True:
            self.numbers.append(self.server.recv_json())
            self.server.send_json(sum(self.numbers))

    def step(self, number: int) -> object:
        self.client.send_json(number)
        return self.client.recv_json()

    def finish(self) -> object:
        return self.numbers


class GrpcAdder(Workload):
    def set_up(self) -> None:
        import grpc

        methods = {"add": grpc.unary_unary_rpc_method_handler(self.add)}
        self.server = grpc.server(ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler("adder", methods)])
        self.port, self.numbers = self.server.add_insecure_port("127.0.0.1:0"), []
        self.server.start()
        self.channel = grpc.insecure_channel(f"127.0.0.1:{self.port}", [("grpc.enable_http_proxy", 0)])

    def add(self, request: bytes, context: object) -> bytes:
        self.numbers.append(int(request))
        return b"%d" % sum(self.numbers)

    def step(self, number: int) -> object:
        return self.channel.unary_unary("/adder/add")(b"%d" % number, wait_for_ready=True)

    def finish(self) -> object:
        self.server.stop(0).wait()
        return self.numbers


class FastApiAdder(Workload):
    def set_up(self) -> None:
        import fastapi
        import uvicorn

        application, listener = fastapi.FastAPI(), socket.create_server(("127.0.0.1", 0))
        application.post("/add/{number}")(self.add)
        self.port, self.numbers = listener.getsockname()[1], []
        server = uvicorn.Server(uvicorn.Config(application, log_level="error"))
        threading.Thread(target=server.run, args=([listener],), daemon=True).start()

    async def add(self, number: int) -> int:
        self.numbers.append(number)
        return sum(self.numbers)

    def step(self, number: int) -> object:
        import httpx

        return httpx.post(f"http://127.0.0.1:{self.port}/add/{number}", timeout=60, trust_env=False).json()

    def finish(self) -> object:
        return self.numbers


class WatchedFolder(Workload):
    def set_up(self) -> None:
        from watchdog import events, observers

        self.closed, self.seen = queue.Queue(), []
        handler, self.observer = events.FileSystemEventHandler(), observers.Observer()
        handler.on_closed = self.closed.put
        self.observer.schedule(handler, str(self.local))
        self.observer.start()

    def step(self, number: int) -> object:
        (self.local / str(number)).write_text("ready")
        self.seen.append(self.closed.get(timeout=30).src_path.rpartition("/")[2])
        return self.seen[-1]

    def finish(self) -> object:
        self.observer.stop()
        return self.seen
