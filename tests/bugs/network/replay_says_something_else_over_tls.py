# Bug F257: fixed.
"""A task sends a mail over TLS, and its worker dies later. The server's greeting has a session's number, and the mail
has something that is not recorded. The task raises. Right: it returns, at worst with two mails sent."""

from harness import *
from tools.pauses import *

import itertools
import smtplib
import socket
import ssl
import threading


def serve_mail(server, context):
    for session in itertools.count():
        try:
            file = context.wrap_socket(server.accept()[0], server_side=True).makefile("rwb", 0)
            file.write(b"220 mail ESMTP session %d\r\n" % session)
            while line := file.readline():
                if line.upper().startswith(b"DATA"):
                    file.write(b"354 go\r\n")
                    list(iter(file.readline, b".\r\n"))
                file.write(b"221 bye\r\n" if line.upper().startswith(b"QUIT") else b"250 ok\r\n")
        except OSError:
            pass


@ray.remote
def notify(port, pause):
    text = threading.get_native_id()
    with smtplib.SMTP_SSL("127.0.0.1", port, local_hostname="me", timeout=10) as client:
        client.sendmail("a@b", "c@d", f"Subject: report\n\n{text}")
    pause()
    return "sent"


def main():
    start()
    context, server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), socket.create_server(("127.0.0.1", 0))
    key = f"{DIR}/key.pem"
    command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=me -keyout {key} -out {key}.crt"
    subprocess.run(command.split(), check=True, capture_output=True)
    context.load_cert_chain(key + ".crt", key)
    threading.Thread(target=serve_mail, args=(server, context), daemon=True).start()
    ref = notify.remote(server.getsockname()[1], pause := Pause(folder("pause")))
    pause.kill_worker()
    return differs("result", outcome(ref), "sent")


run(main)
