# Bug F50: fixed.
"""A task stores a file by FTP, and dies. Its replay sent the commands again, but took the connection for the data from
the log, so the server emptied the file. Or it took the commands from the log, and found nobody to send the data to."""

import ftplib
import io
import socket
import socketserver
import threading

from harness import *

files, stores = {}, []


class Server(socketserver.StreamRequestHandler):
    def handle(self):
        self.wfile.write(b"220\r\n")
        for verb, argument in (line.decode().strip().partition(" ")[::2] for line in self.rfile):
            if verb == "PASV":
                listener = socket.create_server(("127.0.0.1", 5120))
                listener.settimeout(5)
                self.wfile.write(b"227 (127,0,0,1,20,0)\r\n")
            elif verb == "STOR":
                files[argument] = 0
                stores.append(argument)
                self.wfile.write(b"150\r\n")
                with listener, listener.accept()[0] as data:
                    files[argument] = len(data.makefile("rb").read())
                self.wfile.write(b"226\r\n")
            else:
                self.wfile.write(b"200\r\n")


@ray.remote
def store(name, size_bytes):
    client = ftplib.FTP()
    client.connect("127.0.0.1", 2121)
    client.storbinary(f"STOR {name}", io.BytesIO(bytes(size_bytes)), 1 << 20)
    if name != "open":
        client.quit()
    with ray.unrecorded():
        if not CONTROL and not os.path.exists(mark := f"{DIR}/{name}"):
            open(mark, "w").close()
            os._exit(1)
    return name


def main():
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 2121), Server)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    start()
    sizes = {"closed": 500, "open": 500, "long": 65 << 20}
    answers = [get(store.remote(*it)) for it in sizes.items()]
    return differs((answers, files, stores.count("closed")), (list(sizes), sizes, 1))


run(main)
