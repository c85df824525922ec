package tallydb.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * How to reach a cluster.
 *
 * @param addresses the gRPC addresses of some nodes, as host:port. Give several, to survive the
 *     loss of one.
 * @param ca a PEM file with the authority to trust, or null for the usual ones
 * @param token for a secure cluster, or null
 * @param timeout how long a call may take, with all its retries
 * @param silenceTimeout the client leaves a node that has owed answers this long, and has sent no
 *     useful one
 * @param history the {@link Client#history} that the program's times and cursors are of, or null.
 *     They may then lie in the gap that a restore or a recovery has left.
 */
public record Config(
    List<String> addresses,
    boolean tls,
    Path ca,
    String token,
    Duration timeout,
    Duration silenceTimeout,
    String history) {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(24);

  public Config {
    addresses = List.copyOf(addresses);
    silenceTimeout = capped(silenceTimeout);
  }

  /** With no history named. */
  public Config(
      List<String> addresses,
      boolean tls,
      Path ca,
      String token,
      Duration timeout,
      Duration silenceTimeout) {
    this(addresses, tls, ca, token, timeout, silenceTimeout, null);
  }

  /** So that no sum of timeouts overflows. */
  static Duration capped(Duration timeout) {
    return timeout.compareTo(MAX_TIMEOUT) > 0 ? MAX_TIMEOUT : timeout;
  }

  /** Without TLS, with a timeout of 30 seconds and a silence timeout of 3. */
  public static Config of(List<String> addresses) {
    return new Config(addresses, false, null, null, Duration.ofSeconds(30), Duration.ofSeconds(3));
  }

  // TLS gains encryption, and lets a token be sent. It is off because a cluster has none until it
  // is given certificates; turn it on for every cluster that has them. Neither its gain nor its
  // cost to a client was measured. See journal/security.md.
  public Config withTls(Path ca) {
    return new Config(addresses, true, ca, token, timeout, silenceTimeout, history);
  }

  public Config withToken(String token) {
    return new Config(addresses, tls, ca, token, timeout, silenceTimeout, history);
  }

  public Config withTimeout(Duration timeout) {
    return new Config(addresses, tls, ca, token, timeout, silenceTimeout, history);
  }

  public Config withSilenceTimeout(Duration silenceTimeout) {
    return new Config(addresses, tls, ca, token, timeout, silenceTimeout, history);
  }

  public Config withHistory(String history) {
    return new Config(addresses, tls, ca, token, timeout, silenceTimeout, history);
  }

  /** Leaves the token out, so that it is not logged. */
  @Override
  public String toString() {
    return "Config" + addresses;
  }
}
