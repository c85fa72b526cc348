# Bug K943: fixed.
"""A task runs a gRPC server and calls it. After its worker is killed, that connection is reset, though both its ends
were in the process. Right: the task adds up all its numbers."""

from concurrent.futures import ThreadPoolExecutor

from harness import *
from tools.pauses import *


@ray.remote
def add_up(ledger, pause):
    import grpc

    def add(request, _context):
        numbers.append(int(request))
        return b"%d" % sum(numbers)

    numbers, methods = [], {"add": grpc.unary_unary_rpc_method_handler(add)}
    server = grpc.server(ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler("adder", methods)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    call = grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)]).unary_unary("/adder/add")
    for number in range(10):
        if number == 5:
            pause()
        ray.get(ledger.add.remote(call(b"%d" % number, wait_for_ready=True)))
    return sum(numbers)


def main():
    start()
    total = add_up.remote(ledger := Ledger.remote(), pause := Pause(DIR))
    pause.kill_worker()
    try:
        return differs("the sum", get(total, 100), 45)
    except ray.exceptions.RayTaskError as error:
        print(error, get(ledger.read.remote()))
        return True


run(main)
