"""A broker takes TLS at an IPv6 address, which its certificate has, and which it advertises. Events must reach it.

With --control, the address is 127.0.0.1.
"""

import socket
import subprocess
import tempfile
from pathlib import Path

from lab import Lab, holds, undecided
from sinks import SMALL, Feeder, Kafka, expect
from steps import CONTROL

try:
    socket.create_server(("::1", 0), family=socket.AF_INET6).close()
except OSError:
    undecided("there is no IPv6 here")

with tempfile.TemporaryDirectory() as keys:
    for name, more in [("ca", ""), ("server", "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE")]:
        command = "openssl req -x509 -newkey rsa:2048 -nodes -days 2 -addext subjectAltName=IP:127.0.0.1,IP:::1"
        command += f" -subj /CN={name} -keyout {name}.key -out {name}.pem {more}"
        subprocess.run(command.split(), cwd=keys, check=True, capture_output=True)
    Path(keys, "both.pem").write_text(Path(keys, "server.key").read_text() + Path(keys, "server.pem").read_text())
    kafka = Kafka(1, ["SSL"], f"ssl.keystore.type=PEM\nssl.keystore.location={keys}/both.pem\n")
    usual, settings = kafka.addresses[0]["SSL"], Path(kafka.dir.name, "0.properties")
    address = usual if CONTROL else usual.replace("127.0.0.1", "[::1]")
    settings.write_text(settings.read_text().replace(usual, address))
    with kafka, Lab(*SMALL) as lab:
        lab.open([1, 2])
        kafka.create("ledger", 1)
        Feeder(lab, f"kafka+tls://{address}/ledger", "warehouse", "--once", "--sink-ca", f"{keys}/ca.pem").ends()
        expect(len(kafka.records("ledger")) == 2, "the topic lacks events")
holds("both events arrived")
