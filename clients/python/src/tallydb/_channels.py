"""A gRPC channel to each address. One that has failed its callers is replaced, since a load balancer
may then lead to another node."""

import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

import grpc

OPTIONS = [
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.max_receive_message_length", -1),
    # Or a new channel would share the old one's connection.
    ("grpc.use_local_subchannel_pool", 1),
]


@dataclass(eq=False)
class Channel:
    calls: grpc.Channel
    made: float = field(default_factory=time.monotonic)
    # Its calls, and one more until it is replaced.
    users: int = 1


class Channels:
    def __init__(self, addresses: Sequence[str], ca: bytes | None, tls: bool, min_age: float) -> None:
        self._addresses = addresses
        self._credentials = grpc.ssl_channel_credentials(ca) if tls else None
        self._min_age = min_age
        self._lock = threading.RLock()
        self._open: set[Channel] = set()
        self._current = [self._make(node) for node in range(len(addresses))]

    def borrow(self, node: int) -> Channel:
        with self._lock:
            self._current[node].users += 1
            return self._current[node]

    def give_back(self, channel: Channel) -> None:
        with self._lock:
            channel.users -= 1
            if channel.users == 0 and channel in self._open:
                self._open.remove(channel)
                # Closing waits for the channel's own threads, of which this may be one.
                threading.Thread(target=channel.calls.close, name="tallydb-close", daemon=True).start()

    def replace(self, node: int) -> None:
        """Has later calls connect anew, unless the channel is too young for that to be worth it."""
        with self._lock:
            old = self._current[node]
            if old in self._open and time.monotonic() - old.made >= self._min_age:
                self._current[node] = self._make(node)
                self.give_back(old)

    def close(self) -> None:
        with self._lock:
            channels, self._open = self._open, set()
        for channel in channels:
            channel.calls.close()

    def _make(self, node: int) -> Channel:
        address = self._addresses[node]
        if self._credentials is None:
            channel = Channel(grpc.insecure_channel(address, OPTIONS))
        else:
            channel = Channel(grpc.secure_channel(address, self._credentials, OPTIONS))
        self._open.add(channel)
        return channel
