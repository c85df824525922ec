"""An auditor runs the command under another auditor's name, with a proxy of its own that answers in the sink's place.
The sink must still get every event, whether the tokens are unconfined or one tenant's.

With --control, the second auditor does nothing.
"""

from lab import Lab, holds, transfer, until
from sinks import DEADLINE, SMALL, Feeder, Receiver, expect
from steps import CONTROL


def auditor(name: str, **more: str) -> str:
    return str(lab.ok("/v1/admin/tokens", {"id": name, "name": name, "role": "auditor", **more})["token"])


with Lab(*SMALL, "--secure") as lab:
    lab.open([1, 2], allow_negative=True)
    for kind, span in [("unconfined", {}), ("tenant", {"accounts": "1-99"})]:
        own, other = auditor(f"{kind}-own", **span), auditor(f"{kind}-other", **span)
        sink, proxy = Receiver(), Receiver()
        Feeder(lab, sink.url, "hook", "--once", token=own).ends()
        lab.ok("/v1/transfers", transfer(kind, 1, 2, 5))

        variables = {"HTTP_PROXY": f"http://127.0.0.1:{proxy.server_port}", "NO_PROXY": "elsewhere.invalid"}
        proxy.url = sink.url
        if not CONTROL:
            with Feeder(lab, sink.url, "hook", "--once", token=other, **variables) as intruder:
                until(lambda: intruder.process.poll() is not None, DEADLINE)
        Feeder(lab, sink.url, "hook", "--once", token=own).ends()
        expect(sink.has(kind), f"the sink never got a payment. The other auditor's proxy has it: {proxy.has(kind)}")
        if not CONTROL:
            cursor = intruder.ends(6, f"belongs to the token {kind}-own").split("--cursor ")[1].split(":")[0]
            Feeder(lab, sink.url, "next", "--once", "--cursor", cursor, token=other).ends()

    # A token that may write the books may stand in, and the name stays its first token's.
    sink = Receiver()
    for token, code in [("auditor", 0), ("app", 0), ("admin", 0), ("auditor", 0), (auditor("third"), 6)]:
        Feeder(lab, sink.url, "shared", "--once", token=token).ends(code)
holds("no auditor moves another's cursor")
