"""Events go over TLS, with each way of logging in, and never with a wrong password or authority."""

import ssl
import subprocess
import tempfile
from pathlib import Path

from lab import Lab, holds, transfer
from sinks import Feeder, Kafka, Receiver, changes, expect

PASSWORD = "hush-hush"


def certify(folder: str, name: str, signer: str = "") -> None:
    command = "openssl req -x509 -newkey rsa:2048 -nodes -days 2 -addext subjectAltName=IP:127.0.0.1"
    command += f" -subj /CN={name} -keyout {name}.key -out {name}.pem"
    if signer:
        command += f" -CA {signer}.pem -CAkey {signer}.key -addext basicConstraints=CA:FALSE"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)


def never_delivers(feeder: Feeder, why: str) -> None:
    with feeder:
        feeder.says("trying again")
        expect(why in feeder.said() and PASSWORD not in feeder.said(), feeder.said()[-600:])


with tempfile.TemporaryDirectory() as keys:
    for name, signer in [("ca", ""), ("stranger", ""), ("server", "ca"), ("client", "ca")]:
        certify(keys, name, signer)
    Path(keys, "both.pem").write_text(Path(keys, "server.key").read_text() + Path(keys, "server.pem").read_text())
    login = "listener.name.sasl_ssl.{}.sasl.jaas.config=org.apache.kafka.common.security.{} required {};\n".format
    settings = (
        f"ssl.keystore.type=PEM\nssl.keystore.location={keys}/both.pem\nssl.client.auth=required\n"
        f"ssl.truststore.type=PEM\nssl.truststore.location={keys}/ca.pem\n"
        "sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512\n"
        + login("plain", "plain.PlainLoginModule", f'user_ledger="{PASSWORD}"')
        + "".join(login(f"scram-sha-{bits}", "scram.ScramLoginModule", "") for bits in [256, 512])
    )
    users = [f"SCRAM-SHA-{bits}=[name=ledger,password={PASSWORD}]" for bits in [256, 512]]
    trusting, doubting = (["--once", "--sink-ca", f"{keys}/{ca}.pem"] for ca in ["ca", "stranger"])
    certified = ["--sink-cert", f"{keys}/client.pem", "--sink-key", f"{keys}/client.key"]

    with Kafka(1, ["SSL", "SASL_SSL"], settings, users) as kafka, Lab("--nodes", 1, "--zones", 1) as lab:
        lab.open([1, 2], allow_negative=True)
        lab.ok("/v1/transfers", transfer("rent", 1, 2, 5))
        kafka.create("mutual", 1)
        to = f"kafka+tls://{kafka.addresses[0]['SSL']}/mutual"
        never_delivers(Feeder(lab, to, "mutual", *doubting, *certified), "certificate")
        never_delivers(Feeder(lab, to, "mutual", *trusting), "the sink has not taken")
        Feeder(lab, to, "mutual", *trusting, *certified).ends()
        expect(kafka.check("mutual", changes(lab), "with a certificate") == 3, "a refused process has delivered")

        for mechanism in ["plain", "scram-sha-256", "scram-sha-512"]:
            to = f"kafka+tls://{kafka.addresses[0]['SASL_SSL']}/{mechanism}"
            flags = [*trusting, "--kafka-sasl", mechanism, "--kafka-user", "ledger"]
            never_delivers(Feeder(lab, to, mechanism, *flags, TALLYDB_KAFKA_PASSWORD=PASSWORD + "!"), "Sasl")
            said = Feeder(lab, to, mechanism, *flags, TALLYDB_KAFKA_PASSWORD=PASSWORD, TALLYDB_LOG="trace").ends()
            expect(PASSWORD not in said, "the password was logged")
            kafka.check(mechanism, changes(lab), mechanism)

        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=f"{keys}/ca.pem")
        tls.load_cert_chain(f"{keys}/both.pem")
        tls.verify_mode = ssl.CERT_REQUIRED
        sink = Receiver(tls)
        never_delivers(Feeder(lab, sink.url, "hook", "--once", *certified), "certificate")
        expect(not sink.arrivals, "a receiver that nobody vouches for got events")
        Feeder(lab, sink.url, "hook", *trusting, *certified).ends()
        sink.check(changes(lab), "over HTTPS")
holds("TLS and each way of logging in work, and refuse what they should")
