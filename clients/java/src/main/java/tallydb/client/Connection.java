package tallydb.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tallydb.client.TallyException.Code;
import tallydb.v1.StreamAnswer;
import tallydb.v1.StreamAnswers;
import tallydb.v1.TransferResult;

/**
 * Carries single tries at requests to the cluster. Most share one stream to one node, as
 * docs/developers/streaming.md describes. The few calls that a stream cannot carry are unary.
 *
 * <p>New requests leave a silent node at once. Those that it has are sent again only when another
 * stream has opened, which shows that the silence is not the network's.
 *
 * <p>One thread, the event loop, owns all the state, so there are no locks.
 */
final class Connection {
  /** A batch ends with the request that takes it over this size. */
  private static final int BATCH_BYTES = 128 << 10;

  /** The bound on the random pause before a stream is opened to the next node. */
  private static final long RECONNECT_PAUSE_MILLIS = 50;

  /** How often a node is probed within the silence that it is allowed. */
  static final int PROBES = 4;

  /** A read that a tenant may make too, and that a node cannot answer while it is cut off. */
  private static final String PROBE_METHOD = "Ledger/GetPeriods";

  /**
   * One try at a request.
   *
   * @param encoded a StreamRequests with only this request. Protobuf merges messages that are laid
   *     end to end.
   * @param needsCluster whether it can succeed only on a node that reaches the cluster
   */
  private record Attempt(
      byte[] encoded, boolean needsCluster, CompletableFuture<StreamAnswer> result) {
    /** Whether no node can give this while it is cut off. It can read the past, and find fault. */
    boolean showsContact(StreamAnswer answer) {
      if (!answer.hasResults()) return needsCluster && !answer.hasProblem();
      return answer.getResults().getResultsList().stream().anyMatch(TransferResult::hasReceipt);
    }
  }

  private final ScheduledThreadPoolExecutor loop = newEventLoop();
  private final Nodes nodes;
  private final long silenceNanos;
  private final Map<Long, Attempt> waiting = new LinkedHashMap<>();
  private volatile int streamNode;
  private int unaryNode;
  private Stream stream;
  private boolean isFlushDue;
  private boolean isClosed;

  /** An earlier stream, which may yet answer. */
  private Stream left;

  /** The requests that were last taken from a silent node, and the silence that they are allowed. */
  private Set<Long> retried = Set.of();

  private long retriedNanos;

  /** Why the last stream did not open. */
  private TallyException refusal;

  Connection(Config config) throws IOException {
    nodes = new Nodes(config);
    silenceNanos = config.silenceTimeout().toNanos();
    // The start is random, so that many processes spread over the nodes.
    streamNode = unaryNode = ThreadLocalRandom.current().nextInt(config.addresses().size());
    loop.execute(this::openStream);
  }

  String address() {
    return nodes.address(streamNode);
  }

  String history() {
    return nodes.history();
  }

  void close() {
    loop.execute(
        () -> {
          isClosed = true;
          if (stream != null) stream.end(closed());
          if (left != null) left.end(closed());
          failWaiting(closed());
          nodes.close();
        });
  }

  /** Has a request sent once on the stream. */
  CompletableFuture<StreamAnswer> send(
      long tag, byte[] encoded, boolean needsCluster, long timeoutNanos) {
    var result = new CompletableFuture<StreamAnswer>();
    loop.execute(
        () -> {
          if (isClosed) {
            result.completeExceptionally(closed());
            return;
          }
          Runnable giveUp = () -> result.completeExceptionally(withdraw(tag));
          Future<?> timer = loop.schedule(giveUp, timeoutNanos, NANOSECONDS);
          result.whenComplete((answer, error) -> timer.cancel(false));
          waiting.put(tag, new Attempt(encoded, needsCluster, result));
          flushSoon();
        });
    return result;
  }

  /**
   * Makes a unary call once. {@code work} is how long a healthy node may take over it. If that is
   * null, the node is probed. {@code spentNanos} is what earlier tries have taken.
   */
  <T> CompletableFuture<T> call(
      String method,
      byte[] encoded,
      Function<byte[], T> parse,
      long timeoutNanos,
      Duration work,
      long spentNanos) {
    var call = new UnaryCall<>(parse);
    // Each try gets longer than the last, so that a slow answer gets through in the end.
    long silence = silenceNanos + spentNanos;
    long nanos = work == null ? timeoutNanos : Math.min(timeoutNanos, work.toNanos() + silence);
    loop.execute(
        () -> {
          int node = unaryNode;
          call.start(nodes.borrow(node), method, encoded, nanos);
          // This runs on the loop, and so before the next try starts there.
          call.result.whenComplete(
              (answer, error) -> {
                if (saysNotNow(answer, error)) leaveAddress(node);
                call.channel.giveBack();
              });
          if (work == null) new Prober(call, silence).start();
        });
    return call.result;
  }

  /**
   * Reads first, since a unary write must name the history, and must reach a node that knows of
   * those.
   */
  <T> CompletableFuture<T> write(
      String method,
      byte[] encoded,
      Function<byte[], T> parse,
      long timeoutNanos,
      long spentNanos) {
    var result = new CompletableFuture<T>();
    long deadline = System.nanoTime() + timeoutNanos;
    BiConsumer<T, Throwable> finish =
        (answer, error) -> {
          if (error == null) result.complete(answer);
          else result.completeExceptionally(inDoubtIfUnnamed(error));
        };
    loop.execute(
        () -> {
          int node = unaryNode;
          BiConsumer<byte[], Throwable> goOn =
              (answer, error) -> {
                long nanos = deadline - System.nanoTime();
                if (error instanceof TallyException it) {
                  result.completeExceptionally(withoutDoubt(it));
                } else if (unaryNode != node || nanos <= 0) {
                  result.completeExceptionally(unsent());
                } else {
                  call(method, encoded, parse, nanos, null, spentNanos).whenComplete(finish);
                }
              };
          call(PROBE_METHOD, new byte[0], it -> it, timeoutNanos, Duration.ZERO, spentNanos)
              .whenComplete(goOn);
        });
    return result;
  }

  /** A node that names no history has done the write all the same. */
  private static Throwable inDoubtIfUnnamed(Throwable error) {
    if (error instanceof TallyException it
        && it.code() == Code.INVALID
        && it.field().filter(Nodes.HISTORY_HEADER::equals).isPresent()) {
      return new TallyException(Code.OUTCOME_UNKNOWN, it.detail());
    }
    return error;
  }

  /** For a request that was never sent, or that changes nothing. */
  static TallyException withoutDoubt(TallyException error) {
    boolean inDoubt = error.code() == Code.OUTCOME_UNKNOWN;
    return inDoubt ? new TallyException(Code.UNAVAILABLE, error.detail()) : error;
  }

  private static boolean saysNotNow(Object answer, Throwable error) {
    if (error instanceof TallyException it) return it.isTransient();
    return answer instanceof StreamAnswer it && Messages.isCutShort(it);
  }

  /** Gives up on a try that has had no result, and says what is known of it. */
  private TallyException withdraw(long tag) {
    if (waiting.remove(tag) == null) {
      return new TallyException(Code.OUTCOME_UNKNOWN, "no answer came in time");
    }
    return refusal != null ? refusal : unsent();
  }

  private static TallyException unsent() {
    return new TallyException(Code.UNAVAILABLE, "no node took the request in time");
  }

  private void failWaiting(TallyException error) {
    waiting.values().forEach(attempt -> attempt.result.completeExceptionally(error));
    waiting.clear();
  }

  private void openStream() {
    if (isClosed) return;
    stream = new Stream();
    stream.start();
  }

  /** Has a stream opened to the next address. */
  private void moveOn() {
    stream = null;
    leaveAddress(streamNode);
    streamNode = nodes.next(streamNode);
    long pause = ThreadLocalRandom.current().nextLong(RECONNECT_PAUSE_MILLIS);
    loop.schedule(this::openStream, pause, MILLISECONDS);
  }

  /** Moves the unary calls on, if they go to this address. */
  private void leaveAddress(int node) {
    nodes.replace(node);
    if (unaryNode == node) unaryNode = nodes.next(node);
  }

  private void endLeftIfDone() {
    if (left == null) return;
    boolean isSuperseded = stream != null && stream.isOpen;
    if (left.unanswered.isEmpty() || left.isOverdue && isSuperseded) left.endSilent();
  }

  /** The requests that are already on their way to the loop leave together. */
  private void flushSoon() {
    if (isFlushDue) return;
    isFlushDue = true;
    loop.execute(
        () -> {
          isFlushDue = false;
          while (!waiting.isEmpty() && stream != null && stream.isOpen && stream.rpc.isReady()) {
            stream.sendBatch();
          }
        });
  }

  /** One call of LedgerStream.Exchange. */
  private final class Stream extends ClientCall.Listener<byte[]> {
    final Map<Long, Attempt> unanswered = new LinkedHashMap<>();
    final String address = address();
    final Nodes.Channel channel = nodes.borrow(streamNode);
    ClientCall<byte[], byte[]> rpc;
    boolean isOpen;

    /** The watchdog has fired, and no useful answer has come since. */
    boolean isOverdue;

    /** Its node has answered a probe, so a silence may be that of a large message. */
    boolean isProven;

    /** Whether the node's last message of answers had a useful one. */
    boolean isUseful = true;

    /** Runs while the node owes its headers, or a useful answer to the awaited request. */
    Future<?> watchdog;

    /** The tag of the request that was last refused, or else of the oldest. */
    long awaited;

    void start() {
      if (left != null || !retried.isEmpty()) prove();
      var options = CallOptions.DEFAULT.withExecutor(loop);
      rpc = nodes.start(channel, MethodType.BIDI_STREAMING, "LedgerStream/Exchange", options, this);
      startWatchdog();
    }

    private void prove() {
      var probe = new UnaryCall<byte[]>(Function.identity());
      probe.start(channel, PROBE_METHOD, new byte[0], silenceNanos);
      probe.result.thenRun(
          () -> {
            isProven = true;
            if (stream != this || !isOpen || watchdog == null) return;
            stopWatchdog();
            if (!unanswered.isEmpty()) startWatchdog();
          });
    }

    /** Headers show that the node has taken the token, so a refusal leaves no request in doubt. */
    @Override
    public void onHeaders(Metadata headers) {
      var stranger = nodes.keepToHistory(headers);
      if (stranger != null) {
        end(stranger);
        return;
      }
      isOpen = true;
      refusal = null;
      stopWatchdog();
      endLeftIfDone();
      flushSoon();
    }

    @Override
    public void onReady() {
      flushSoon();
    }

    @Override
    public void onMessage(byte[] encoded) {
      // A node that only says "not now", as one that is cut off does, is no better than a silent
      // one. A message with no answers is a heartbeat, which does not make up for that.
      var answers = Messages.parse(StreamAnswers.parser(), encoded).getAnswersList();
      isUseful &= answers.isEmpty();
      // Nor do answers to other requests, unless they show that the node reaches the cluster.
      boolean hasContact = isUseful;
      boolean hasAwaited = false;
      for (var answer : answers) {
        var attempt = unanswered.remove(answer.getTag());
        if (attempt == null) continue;
        var error = answer.hasProblem() ? Messages.fromProblem(answer.getProblem()) : null;
        if (saysNotNow(answer, error)) {
          awaited = answer.getTag();
          hasAwaited = false;
        } else {
          isUseful = true;
          hasContact |= attempt.showsContact(answer);
          hasAwaited |= answer.getTag() == awaited;
        }
        if (error == null) attempt.result.complete(answer);
        else attempt.result.completeExceptionally(error);
      }
      if (hasContact || hasAwaited) {
        stopWatchdog();
        if (!unanswered.isEmpty()) startWatchdog();
      }
      rpc.request(1);
      endLeftIfDone();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      end(Nodes.fromStatus(status, trailers));
    }

    void sendBatch() {
      var batch = new ByteArrayOutputStream();
      for (var next = waiting.entrySet().iterator();
          next.hasNext() && batch.size() < BATCH_BYTES; ) {
        var entry = next.next();
        unanswered.put(entry.getKey(), entry.getValue());
        batch.writeBytes(entry.getValue().encoded);
        next.remove();
      }
      startWatchdog();
      rpc.sendMessage(batch.toByteArray());
    }

    void end(TallyException ending) {
      if (left == this) left = null;
      else if (stream == this) moveOn();
      else return;
      stopWatchdog();
      rpc.cancel(ending.detail(), null);
      channel.giveBack();

      var unknown =
          new TallyException(Code.OUTCOME_UNKNOWN, "the stream ended: " + ending.detail());
      unanswered.values().forEach(attempt -> attempt.result.completeExceptionally(unknown));
      unanswered.clear();
      if (isOpen) return;
      refusal = withoutDoubt(ending);
      if (ending.isTransient()) return;
      failWaiting(ending);
      if (left != null) left.endSilent();
    }

    void endSilent() {
      if (!unanswered.isEmpty()) {
        // Each try gets longer than the last, so that a large message gets through a slow link.
        boolean isAgain = !Collections.disjoint(retried, unanswered.keySet());
        if (!isAgain || isProven) retriedNanos = 2 * (isAgain ? retriedNanos : silenceNanos);
        retried = Set.copyOf(unanswered.keySet());
      }
      end(new TallyException(Code.UNAVAILABLE, address + " has stopped answering"));
    }

    private void expire() {
      isOverdue = true;
      if (!isOpen) {
        endSilent();
      } else if (stream == this) {
        if (left != null) left.endSilent();
        left = this;
        moveOn();
      }
      endLeftIfDone();
    }

    private void startWatchdog() {
      if (watchdog != null) return;
      if (!unanswered.isEmpty()) awaited = unanswered.keySet().iterator().next();
      long nanos = isProven && retried.contains(awaited) ? retriedNanos : silenceNanos;
      watchdog = loop.schedule(this::expire, nanos, NANOSECONDS);
    }

    private void stopWatchdog() {
      if (watchdog != null) watchdog.cancel(false);
      watchdog = null;
      isOverdue = false;
    }
  }

  private final class UnaryCall<T> extends ClientCall.Listener<byte[]> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    final Function<byte[], T> parse;
    Nodes.Channel channel;
    ClientCall<byte[], byte[]> rpc;
    Metadata headers;
    T answer;

    UnaryCall(Function<byte[], T> parse) {
      this.parse = parse;
    }

    void start(Nodes.Channel channel, String method, byte[] encoded, long timeoutNanos) {
      this.channel = channel;
      if (isClosed) {
        result.completeExceptionally(closed());
        return;
      }
      var options =
          CallOptions.DEFAULT.withExecutor(loop).withDeadlineAfter(timeoutNanos, NANOSECONDS);
      rpc = nodes.start(channel, MethodType.UNARY, method, options, this);
      rpc.sendMessage(encoded);
      rpc.halfClose();
    }

    @Override
    public void onHeaders(Metadata headers) {
      this.headers = headers;
    }

    @Override
    public void onMessage(byte[] encoded) {
      answer = parse.apply(encoded);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (status.isOk() && answer != null) {
        var stranger = nodes.keepToHistory(headers);
        if (stranger == null) result.complete(answer);
        else result.completeExceptionally(stranger);
        return;
      }
      result.completeExceptionally(Nodes.fromStatus(status, trailers));
    }
  }

  /** Asks for small reads while a call runs, and cancels it if none has a useful answer in time. */
  private final class Prober {
    final UnaryCall<?> call;
    final long silence;
    Future<?> watchdog;
    Future<?> pause;

    Prober(UnaryCall<?> call, long silence) {
      this.call = call;
      this.silence = silence;
    }

    void start() {
      goOn(true);
      call.result.whenComplete(
          (answer, error) -> {
            if (watchdog != null) watchdog.cancel(false);
            if (pause != null) pause.cancel(false);
          });
    }

    private void goOn(boolean wasUseful) {
      if (call.result.isDone()) return;
      if (wasUseful) {
        if (watchdog != null) watchdog.cancel(false);
        Runnable hangUp = () -> call.rpc.cancel("the node has stopped answering", null);
        watchdog = loop.schedule(hangUp, silence, NANOSECONDS);
      }
      pause = loop.schedule(this::ask, silence / PROBES, NANOSECONDS);
    }

    private void ask() {
      var probe = new UnaryCall<byte[]>(Function.identity());
      probe.start(call.channel, PROBE_METHOD, new byte[0], silence);
      probe.result.whenComplete((answer, error) -> goOn(!saysNotNow(answer, error)));
    }
  }

  private static TallyException closed() {
    return new TallyException(Code.CLOSED, "the client has been closed");
  }

  /** Its thread ends when it has nothing left to do, so it needs no shutting down. */
  private static ScheduledThreadPoolExecutor newEventLoop() {
    var loop =
        new ScheduledThreadPoolExecutor(
            1,
            task -> {
              var thread = new Thread(task, "tallydb-connection");
              thread.setDaemon(true);
              return thread;
            });
    loop.setRemoveOnCancelPolicy(true);
    loop.setKeepAliveTime(10, SECONDS);
    loop.allowCoreThreadTimeOut(true);
    return loop;
  }
}
