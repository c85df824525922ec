"""An audit must leave a node that is silent or cut off, and stay with one that is only slow.

The nodes here are stand-ins. They count calls and have no timers, so the machine's speed decides nothing.
"""

import asyncio

import grpc
from ordered_tries import HEADERS

# The slow node answers an audit once it has been asked this many other reads meanwhile. A library asks
# four times within the silence that it allows, so this takes twice as long as that silence.
READS_DURING_AUDIT = 8
# An Audit message whose timestamp is 1, and that is balanced.
AUDIT = b"\x08\x01\x20\x01"


class Nodes:
    """Two nodes. The one that is first asked for an audit is faulty, and the other is slow."""

    def __init__(self, is_cut_off):
        self.is_cut_off = is_cut_off
        self.faulty = None
        self.reads = None

    async def start(self, node):
        async def exchange(_requests, context):
            await context.send_initial_metadata(HEADERS)
            await asyncio.Future()

        async def run_audit(_request, context):
            self.faulty = self.faulty or node
            if node == self.faulty:
                await asyncio.Future()
            reads = self.reads = asyncio.Queue()
            for _ in range(READS_DURING_AUDIT):
                await reads.get()
            await context.send_initial_metadata(HEADERS)
            return AUDIT

        async def get_periods(_request, context):
            if node == self.faulty and self.is_cut_off:
                await context.abort(grpc.StatusCode.UNAVAILABLE, "", (("tallydb-code", "unavailable"),))
            if node == self.faulty:
                await asyncio.Future()
            if self.reads:
                self.reads.put_nowait(None)
            await context.send_initial_metadata(HEADERS)
            return b""

        unary = grpc.unary_unary_rpc_method_handler
        services = {
            "tallydb.v1.LedgerStream": {"Exchange": grpc.stream_stream_rpc_method_handler(exchange)},
            "tallydb.v1.Ledger": {"RunAudit": unary(run_audit), "GetPeriods": unary(get_periods)},
        }
        server = grpc.aio.server(
            handlers=[grpc.method_handlers_generic_handler(*it) for it in services.items()]
        )
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        return server, f"127.0.0.1:{port}"


async def check(driver):
    for is_cut_off in (False, True):
        nodes = Nodes(is_cut_off)
        servers, addresses = zip(await nodes.start(1), await nodes.start(2), strict=True)
        try:
            await driver.call(
                "connect", addresses=addresses, tls=False, ca=None, token=None, silenceTimeoutMs=200
            )
            # With no limit on a try, this would end only with the call's whole timeout.
            assert (await driver.call("audit", timeoutMs=300_000))["balanced"]
            await driver.call("close")
        except Exception as failure:
            failure.add_note(
                f"with {driver.name}, and a node that is {'cut off' if is_cut_off else 'silent'}"
            )
            raise
        finally:
            for server in servers:
                await server.stop(None)
