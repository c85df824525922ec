package tallydb.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tallydb.client.TallyException.Code;

/**
 * A gRPC channel to each address. Its calls carry messages that are already encoded. One that has
 * failed its callers is replaced, since a load balancer may then lead to another node.
 */
final class Nodes {
  static final String HISTORY_HEADER = "tallydb-history";

  private static final MethodDescriptor.Marshaller<byte[]> AS_IS =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] encoded) {
          return new ByteArrayInputStream(encoded);
        }

        @Override
        public byte[] parse(InputStream stream) {
          try {
            return stream.readAllBytes();
          } catch (IOException error) {
            throw new UncheckedIOException(error);
          }
        }
      };

  /** The way to one address. Only the event loop uses it. */
  final class Channel {
    private final ManagedChannel grpc;
    private final long made = System.nanoTime();

    /** Its calls, and one more until it is replaced. */
    private int users = 1;

    private Channel(int node) {
      var builder = Grpc.newChannelBuilder(address(node), credentials).disableRetry();
      grpc = builder.keepAliveTime(10, SECONDS).maxInboundMessageSize(Integer.MAX_VALUE).build();
      open.add(this);
    }

    void giveBack() {
      if (--users == 0 && open.remove(this)) grpc.shutdownNow();
    }
  }

  private final Config config;
  private final ChannelCredentials credentials;
  private final List<Channel> channels = new ArrayList<>();
  private final Set<Channel> open = new HashSet<>();

  /** The first history that a node has named, or as much of its id as is known. */
  private volatile String seenHistory;

  Nodes(Config config) throws IOException {
    if (config.addresses().isEmpty()) throw new IllegalArgumentException("no address is given");
    if (config.token() != null && !config.tls()) {
      throw new IllegalArgumentException("a token is sent only over TLS");
    }
    this.config = config;
    credentials = credentials(config);
    for (int node = 0; node < config.addresses().size(); node++) channels.add(new Channel(node));
  }

  Channel borrow(int node) {
    channels.get(node).users++;
    return channels.get(node);
  }

  /** Has later calls connect anew, unless the channel is too young for that to be worth it. */
  void replace(int node) {
    var old = channels.get(node);
    boolean isYoung = System.nanoTime() - old.made < config.silenceTimeout().toNanos() / 2;
    if (isYoung || !open.contains(old)) return;
    channels.set(node, new Channel(node));
    old.giveBack();
  }

  String address(int node) {
    return config.addresses().get(node);
  }

  int next(int node) {
    return (node + 1) % channels.size();
  }

  String history() {
    return config.history() != null ? config.history() : seenHistory;
  }

  /**
   * Learns the history from a reply. Returns an error if the reply is of another one, and otherwise
   * null. Such a reply answers a request that left before the history was known, so the next try
   * settles the matter.
   */
  synchronized TallyException keepToHistory(Metadata headers) {
    String named = headers.get(key(HISTORY_HEADER));
    // That release would drop the history, and a write's upTo, force, names and tags.
    if (named == null) return OlderNode.refusal("names no history", HISTORY_HEADER);
    if (named.equals(seenHistory)) return null;
    if (seenHistory == null || isPartOf(seenHistory, named)) {
      seenHistory = named;
    } else if (!isPartOf(named, seenHistory)) {
      return new TallyException(Code.OUTCOME_UNKNOWN, "a node of another history has answered");
    }
    return null;
  }

  /** Whether {@code part} is what a node calls this history while it knows only its cluster. */
  private static boolean isPartOf(String part, String history) {
    return part.endsWith("@") && history.startsWith(part);
  }

  void close() {
    open.forEach(channel -> channel.grpc.shutdownNow());
    open.clear();
  }

  /** Starts a call, and asks for its first answer. */
  ClientCall<byte[], byte[]> start(
      Channel way,
      MethodDescriptor.MethodType type,
      String name,
      CallOptions options,
      ClientCall.Listener<byte[]> listener) {
    var channel = way.grpc;
    // Left alone, gRPC would wait up to two minutes before it dials a node that was down.
    if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE)
      channel.resetConnectBackoff();
    var method =
        MethodDescriptor.newBuilder(AS_IS, AS_IS)
            .setType(type)
            .setFullMethodName("tallydb.v1." + name);
    var headers = new Metadata();
    long heartbeat = config.silenceTimeout().toMillis() / Connection.PROBES;
    headers.put(key("tallydb-heartbeat-ms"), Long.toString(heartbeat));
    if (config.token() != null) headers.put(key("authorization"), "Bearer " + config.token());
    if (config.history() != null) headers.put(key(HISTORY_HEADER), config.history());
    else if (seenHistory != null) headers.put(key("tallydb-history-seen"), seenHistory);
    var rpc = channel.newCall(method.build(), options);
    rpc.start(listener, headers);
    rpc.request(1);
    return rpc;
  }

  /**
   * A status without {@code tallydb-code}, such as that of a broken connection, promises nothing.
   */
  static TallyException fromStatus(Status status, Metadata trailers) {
    String code = trailers.get(key("tallydb-code"));
    if (code == null) {
      return new TallyException(
          Code.OUTCOME_UNKNOWN,
          status.getCode()
              + ": "
              + status.getDescription()
              + (status.getCause() == null ? "" : ": " + status.getCause().getMessage()));
    }
    return new TallyException(
        Messages.named(code, Code.OTHER),
        status.getDescription(),
        trailers.get(key("tallydb-field")));
  }

  private static ChannelCredentials credentials(Config config) throws IOException {
    if (!config.tls()) return InsecureChannelCredentials.create();
    if (config.ca() == null) return TlsChannelCredentials.create();
    return TlsChannelCredentials.newBuilder().trustManager(config.ca().toFile()).build();
  }

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }
}
