"""A program that has used a client can end.

At exit, Python stops daemon threads wherever they are, and then collects garbage. The finalizer of a
gRPC call takes a lock that such a thread may hold, so no call may be left to the collector.
"""

import gc
import socket
import threading
import unittest

import grpc

from tallydb import Client, Unavailable


class Test(unittest.TestCase):
    def test_no_call_is_left_to_the_collector(self) -> None:
        gc.disable()
        self.addCleanup(gc.enable)
        dead_node = self.enterContext(socket.socket())
        dead_node.bind(("127.0.0.1", 0))
        with Client([f"127.0.0.1:{dead_node.getsockname()[1]}"], timeout=0.2) as client:
            # On the stream, unary, and unary with probes.
            for call in (lambda: client.account(1), lambda: next(client.changes()), client.audit):
                self.assertRaises(Unavailable, call)
        while others := set(threading.enumerate()) - {threading.current_thread()}:
            for thread in others:
                thread.join(60)
                self.assertFalse(thread.is_alive(), thread)
        self.assertEqual([it for it in gc.get_objects() if issubclass(type(it), grpc.RpcContext)], [])
