"""Carries single tries at requests to the cluster, for both the blocking and the asyncio client.

Most requests share one stream to one node, as docs/developers/streaming.md describes. Three threads
serve it: one sends, one receives, and one opens it and watches for a node that has gone silent.
The few calls that a stream cannot carry are unary.

New requests leave a silent node at once. Those that it has are sent again only when another stream has
opened, which shows that the silence is not the network's.
"""

import copy
import random
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

import grpc

from ._calls import Call
from ._channels import Channel, Channels
from ._errors import (
    Closed,
    Error,
    Invalid,
    OutcomeUnknown,
    Unavailable,
    from_code,
    from_problem,
    is_cut_short,
    older_node,
)
from .v1.stream_pb2 import StreamAnswer, StreamAnswers

# A batch ends with the request that takes it over this size.
BATCH_BYTES = 128 << 10
# The bound on the random pause before a stream is opened to the next node.
RECONNECT_PAUSE = 0.05
# How often a node is probed within the silence that it is allowed.
PROBES = 4
# A read that a tenant may make too, and that a node cannot answer while it is cut off.
PROBE_METHOD = "/tallydb.v1.Ledger/GetPeriods"
HISTORY_HEADER = "tallydb-history"

OnResult = Callable[[Any], object]
"""Takes the node's answer or an `Error`, on any thread. It must not block."""


@dataclass
class _Stream:
    """One call of LedgerStream.Exchange."""

    address: str
    channel: Channel
    rpc: Any = None
    is_open: bool = False
    # It has been silent for too long, and takes no more requests.
    is_left: bool = False
    # Its node has answered a probe, so a silence may be that of a large message on a slow link.
    is_proven: bool = False
    ending: Error | None = None
    unanswered: OrderedDict[int, tuple[Call[Any], OnResult]] = field(default_factory=OrderedDict)
    # Since when the node has owed us its headers, or a useful answer to the awaited request.
    silent_since: float | None = field(default_factory=time.monotonic)
    # The tag of the request that was last refused, or else of the oldest.
    awaited: int | None = None
    # Whether the node's last message of answers had a useful one.
    is_useful: bool = True

    def restart_watchdog(self) -> None:
        self.awaited = next(iter(self.unanswered), None)
        self.silent_since = time.monotonic() if self.unanswered else None


class Connection:
    def __init__(
        self,
        addresses: Sequence[str],
        ca: bytes | None,
        tls: bool,
        token: str | None,
        silence_timeout: float,
        history: str | None,
    ) -> None:
        self._addresses = list(addresses)
        self._channels = Channels(self._addresses, ca, tls, silence_timeout / 2)
        self._headers: tuple[tuple[str, str], ...] = (("authorization", f"Bearer {token}"),) if token else ()
        self.history = history or None
        self._is_history_named = bool(history)
        # Its own lock, since a unary call can finish on a thread that holds the other.
        self._history_lock = threading.Lock()
        if history:
            self._headers += ((HISTORY_HEADER, history),)
        self._headers += (("tallydb-heartbeat-ms", str(max(0, int(silence_timeout * 1000 / PROBES)))),)
        self._silence_timeout = silence_timeout

        # One lock guards all that follows, and each _Stream.
        self._lock = threading.Lock()
        self._sender_wakeup = threading.Condition(self._lock)
        self._watchdog_wakeup = threading.Condition(self._lock)
        # The start is random, so that many processes spread over the nodes.
        self._stream_node = self._unary_node = random.randrange(len(addresses))
        self._waiting: OrderedDict[int, tuple[Call[Any], OnResult]] = OrderedDict()
        self._refusal: Error | None = None
        self._left: _Stream | None = None
        # The requests that were last taken from a silent node, and the silence that they are now allowed.
        self._retried: set[int] = set()
        self._retried_timeout = silence_timeout
        self._is_closed = False
        threading.Thread(target=self._keep_stream, name="tallydb-watchdog", daemon=True).start()

    @property
    def address(self) -> str:
        return self._addresses[self._stream_node]

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._fail_waiting(Closed("the client has been closed"))
            self._watchdog_wakeup.notify()
        self._channels.close()

    def send(self, call: Call[Any], timeout: float, on_result: OnResult) -> None:
        """Has a request sent once."""
        with self._lock:
            if self._is_closed:
                on_result(Closed("the client has been closed"))
            elif call.method and call.is_write:
                self._send_unary_write(call, timeout, on_result)
            elif call.method:
                self._send_unary(call, timeout, on_result)
            else:
                if not self._waiting:
                    self._sender_wakeup.notify_all()
                self._waiting[call.tag] = (call, on_result)

    def withdraw(self, call: Call[Any]) -> Error:
        """Gives up on a try that has had no result, and says what is known of it."""
        with self._lock:
            if self._waiting.pop(call.tag, None) is None:
                return OutcomeUnknown("no answer came in time")
            return copy.copy(self._refusal) or Unavailable("no node took the request in time")

    def _send_unary_write(self, call: Call[Any], timeout: float, on_result: OnResult) -> None:
        """Reads first, since the write must name the history, and must reach a node that knows of those."""
        node, deadline = self._unary_node, time.monotonic() + timeout

        def finish(result: Any) -> None:
            is_in_doubt = isinstance(result, Invalid) and result.field == HISTORY_HEADER
            on_result(OutcomeUnknown(result.detail) if is_in_doubt else result)

        def write() -> None:
            with self._lock:
                if self._is_closed or self._unary_node != node or time.monotonic() >= deadline:
                    on_result(Unavailable("no node took the request in time"))
                else:
                    self._send_unary(call, deadline - time.monotonic(), finish)

        def go_on(result: Any) -> None:
            if isinstance(result, Error):
                on_result(Unavailable(result.detail) if isinstance(result, OutcomeUnknown) else result)
            else:
                # This may be a thread that holds the lock.
                threading.Thread(target=write, name="tallydb-write", daemon=True).start()

        read = Call(0, b"", False, bytes, PROBE_METHOD, work_seconds=0, spent_seconds=call.spent_seconds)
        self._send_unary(read, timeout, go_on)

    def _send_unary(self, call: Call[Any], timeout: float, on_result: OnResult) -> None:
        node, began = self._unary_node, time.monotonic()
        channel = self._channels.borrow(node)

        def finish(rpc: Any) -> None:
            if rpc.code() == grpc.StatusCode.OK:
                result = self._keep_to_history(rpc.initial_metadata()) or call.parse(rpc.result())
            else:
                result = _from_status(rpc)
            call.spent_seconds += time.monotonic() - began
            if _says_not_now(result) and self._unary_node == node:
                self._channels.replace(node)
                self._unary_node = (node + 1) % len(self._addresses)
            self._channels.give_back(channel)
            on_result(result)

        # Each try gets longer than the last, so that a slow answer gets through in the end.
        silence = self._silence_timeout + call.spent_seconds
        if call.work_seconds is not None:
            timeout = min(timeout, call.work_seconds + silence)
        method: Any = channel.calls.unary_unary(call.method)
        rpc = method.future(call.encoded, timeout=timeout, metadata=self._headers)
        rpc.add_done_callback(finish)
        if call.work_seconds is None:
            threading.Thread(
                target=self._probe, args=(channel, rpc, silence), name="tallydb-probe", daemon=True
            ).start()

    def _keep_to_history(self, headers: Any) -> Error | None:
        """Learns the history from a reply, or refuses a reply of another one.

        Such a reply answers a request that left before the history was known, so the next try settles it.
        """
        named = dict(headers or ()).get(HISTORY_HEADER)
        if not named:
            # That release would drop the history, and a write's `up_to`, `force`, names and tags.
            return older_node("names no history", HISTORY_HEADER)
        with self._history_lock:
            if named == self.history or self._is_history_named:
                return None
            if self.history is None or _is_part_of(self.history, named):
                others = (it for it in self._headers if it[0] != "tallydb-history-seen")
                self._headers, self.history = (*others, ("tallydb-history-seen", named)), named
            elif not _is_part_of(named, self.history):
                return OutcomeUnknown("a node of another history has answered")
        return None

    def _probe(self, channel: Channel, rpc: Any, silence: float) -> None:
        """Asks for small reads while `rpc` runs, and cancels it after `silence` with no useful answer."""
        is_done = threading.Event()
        rpc.add_done_callback(lambda _: is_done.set())
        deadline = time.monotonic() + silence
        while not is_done.wait(min(silence / PROBES, deadline - time.monotonic())):
            if (left := deadline - time.monotonic()) <= 0:
                rpc.cancel()
                return
            try:
                method: Any = channel.calls.unary_unary(PROBE_METHOD)
                method(b"", timeout=left, metadata=self._headers)
            except grpc.RpcError as failure:
                if _from_status(failure).is_transient:
                    continue
            except ValueError:
                return  # The channel has been closed.
            deadline = time.monotonic() + silence

    def _fail_waiting(self, error: Error) -> None:
        for _, on_result in self._waiting.values():
            on_result(copy.copy(error))
        self._waiting.clear()

    def _keep_stream(self) -> None:
        """Keeps a stream open to one node after another, until the client is closed."""
        with self._lock:
            while not self._is_closed:
                self._run_stream()
                left, self._stream_node = self._stream_node, (self._stream_node + 1) % len(self._addresses)
                self._channels.replace(left)
                if self._unary_node == left:
                    self._unary_node = self._stream_node
                self._watchdog_wakeup.wait(random.uniform(0, RECONNECT_PAUSE))
            self._end_left()

    def _run_stream(self) -> None:
        """Opens a stream, and returns once it has ended or is left."""
        stream = _Stream(self.address, self._channels.borrow(self._stream_node))
        exchange: Any = stream.channel.calls.stream_stream(
            "/tallydb.v1.LedgerStream/Exchange", response_deserializer=StreamAnswers.FromString
        )
        if self._left or self._retried:
            self._prove(stream)
        stream.rpc = exchange(self._batches(stream), metadata=self._headers)
        threading.Thread(
            target=self._receive, args=(stream, stream.rpc), name="tallydb-receive", daemon=True
        ).start()

        while stream.ending is None and not self._is_closed and (wait := self._time_left(stream)) > 0:
            if left := self._left:
                wait = min(wait, self._time_left(left)) if stream.is_open else wait
                if left.ending or not left.unanswered or wait <= 0:
                    self._end_left()
            self._watchdog_wakeup.wait(max(0, min(wait, self._silence_timeout)))

        if stream.is_open and stream.ending is None:
            self._end_left()
            self._left, stream.is_left = stream, True
            return
        ending = self._end(stream)
        if not stream.is_open:
            self._refusal = Unavailable(ending.detail) if isinstance(ending, OutcomeUnknown) else ending
            if not ending.is_transient:
                self._fail_waiting(ending)
                self._end_left()

    def _prove(self, stream: _Stream) -> None:
        def finish(rpc: Any) -> None:
            stream.is_proven = rpc.code() == grpc.StatusCode.OK

        probe: Any = stream.channel.calls.unary_unary(PROBE_METHOD)
        probe.future(b"", timeout=self._silence_timeout, metadata=self._headers).add_done_callback(finish)

    def _time_left(self, stream: _Stream) -> float:
        is_patient = stream.is_proven and stream.awaited in self._retried
        timeout = self._retried_timeout if is_patient else self._silence_timeout
        return timeout if stream.silent_since is None else stream.silent_since + timeout - time.monotonic()

    def _end_left(self) -> None:
        left, self._left = self._left, None
        if left is None:
            return
        if left.ending is None and left.unanswered:
            # Each try gets longer than the last, so that a large message gets through a slow link in the end.
            if self._retried.isdisjoint(left.unanswered):
                self._retried_timeout = 2 * self._silence_timeout
            elif left.is_proven:
                self._retried_timeout *= 2
            self._retried = set(left.unanswered)
        self._end(left)

    def _end(self, stream: _Stream) -> Error:
        ending = stream.ending = stream.ending or OutcomeUnknown(f"{stream.address} has stopped answering")
        self._sender_wakeup.notify_all()
        stream.rpc.cancel()
        self._channels.give_back(stream.channel)
        while stream.unanswered:
            _, (_, on_result) = stream.unanswered.popitem()
            on_result(OutcomeUnknown(f"the stream ended: {ending.detail}"))
        return ending

    def _batches(self, stream: _Stream) -> Iterator[bytes]:
        """Puts all that is waiting into each message. With no timer, a lone request leaves at once."""
        while True:
            with self._lock:
                self._sender_wakeup.wait_for(
                    lambda: stream.ending or (stream.is_open and not stream.is_left and self._waiting)
                )
                if stream.ending:
                    return
                # Each request is a StreamRequests of its own, and protobuf merges messages laid end to end.
                batch = bytearray()
                while self._waiting and len(batch) < BATCH_BYTES:
                    tag, (call, on_result) = self._waiting.popitem(last=False)
                    stream.unanswered[tag] = (call, on_result)
                    batch += call.encoded
                if stream.silent_since is None:
                    stream.restart_watchdog()
            yield bytes(batch)

    def _receive(self, stream: _Stream, rpc: Any) -> None:
        try:
            # Headers show that the node has taken the token, so a refusal leaves no request in doubt.
            if headers := rpc.initial_metadata():
                with self._lock:
                    if stranger := self._keep_to_history(headers):
                        stream.ending = stream.ending or stranger
                        self._watchdog_wakeup.notify()
                        return
                    stream.is_open, stream.silent_since, self._refusal = True, None, None
                    self._sender_wakeup.notify_all()
                    self._watchdog_wakeup.notify()
            for message in rpc:
                with self._lock:
                    _hand_out(stream, message)
        except grpc.RpcError as failure:
            # The call raises itself, so its traceback is a cycle that keeps it until a collection.
            # If that is the last one, its finalizer can wait for ever for a lock of a stopped thread.
            failure.__traceback__ = None
        ending = _from_status(rpc)
        with self._lock:
            stream.ending = stream.ending or ending
            self._watchdog_wakeup.notify()


def _is_part_of(part: str, history: str) -> bool:
    """Whether `part` is what a node calls this history while it knows only its cluster."""
    return part.endswith("@") and history.startswith(part)


def _hand_out(stream: _Stream, message: StreamAnswers) -> None:
    # A node that only says "not now", as one that is cut off does, is no better than a silent one.
    # A message with no answers is a heartbeat, which does not make up for that.
    stream.is_useful = stream.is_useful and not message.answers
    # Nor do answers to other requests, unless they show that the node reaches the cluster.
    has_contact, has_awaited = stream.is_useful, False
    for answer in message.answers:
        if (attempt := stream.unanswered.pop(answer.tag, None)) is None:
            continue
        call, on_result = attempt
        result = from_problem(answer.problem) if answer.HasField("problem") else answer
        if _says_not_now(result):
            stream.awaited, has_awaited = answer.tag, False
        else:
            stream.is_useful = True
            has_contact = has_contact or _shows_contact(call, answer)
            has_awaited = has_awaited or answer.tag == stream.awaited
        on_result(result)
    if has_contact or has_awaited:
        stream.restart_watchdog()


def _says_not_now(result: Any) -> bool:
    if isinstance(result, Error):
        return result.is_transient
    return isinstance(result, StreamAnswer) and is_cut_short(result)


def _shows_contact(call: Call[Any], answer: StreamAnswer) -> bool:
    """Whether no node can give this while it is cut off. It can still read the past, and find fault."""
    if answer.HasField("results"):
        return any(it.HasField("receipt") for it in answer.results.results)
    return call.needs_cluster and not answer.HasField("problem")


def _from_status(rpc: Any) -> Error:
    """A status without `tallydb-code`, such as that of a broken connection, promises nothing."""
    trailers = dict(rpc.trailing_metadata() or ())
    code = trailers.get("tallydb-code", OutcomeUnknown.code)
    return from_code(code, rpc.details() or rpc.code().name, trailers.get("tallydb-field"))
