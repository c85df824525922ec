import com.google.gson.*;
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import tallydb.client.*;

/**
 * Runs the scenarios' calls through the Java library. clients/tests/README.md describes a driver.
 */
public class Driver {
  record Request(
      long tag,
      String call,
      long timeoutMs,
      List<String> addresses,
      boolean tls,
      String ca,
      String token,
      String history,
      long silenceTimeoutMs,
      long account,
      List<Long> accounts,
      String currency,
      boolean allowNegative,
      Instant at,
      Instant after,
      Instant since,
      String cursor,
      Instant through,
      Transfer transfer,
      long payer,
      String id,
      String hold,
      List<Leg> legs,
      Boolean isFinal,
      long lifetimeMs,
      List<Transfer> transfers,
      String reference,
      boolean oldestFirst,
      boolean details,
      Long firstAccount,
      Long lastAccount,
      String untilId,
      List<long[]> pairs,
      String name,
      String prefix,
      String label,
      String metadata,
      String day,
      LocalDate afterDay,
      long stalenessMs,
      long creditLimit,
      Limits limits,
      Long sweepTo,
      boolean over,
      boolean force,
      boolean digest,
      Integer depth,
      Instant effectiveAt,
      LocalDate effectiveDay,
      long seconds) {}

  static final Gson GSON =
      new GsonBuilder()
          .setFieldNamingStrategy(it -> it.getName().equals("isFinal") ? "final" : it.getName())
          .registerTypeAdapter(long.class, reading(json -> json.getAsBigInteger().longValue()))
          .registerTypeAdapter(Long.class, reading(json -> json.getAsBigInteger().longValue()))
          .registerTypeAdapter(
              Instant.class,
              reading(
                  json ->
                      json.isNumber()
                          ? Instant.ofEpochSecond(0, json.getAsLong())
                          : Instant.parse(json.getAsString())))
          .registerTypeAdapter(Instant.class, writing(Instant::toString))
          .registerTypeAdapter(
              LocalDate.class,
              (JsonDeserializer<LocalDate>) (json, type, context) -> LocalDate.parse(json.getAsString()))
          .registerTypeAdapter(LocalDate.class, writing(LocalDate::toString))
          .registerTypeAdapter(Optional.class, writing((Optional<?> value) -> value.orElse(null)))
          .registerTypeHierarchyAdapter(
              Enum.class, writing((Enum<?> value) -> value.name().toLowerCase(Locale.ROOT)))
          .registerTypeAdapter(
              TallyException.class,
              writing(
                  (TallyException error) ->
                      Map.of(
                          "code", error.code(), "detail", error.detail(), "field", error.field())))
          .create();

  static volatile Client current;

  static <T> JsonDeserializer<T> reading(java.util.function.Function<JsonPrimitive, T> read) {
    return (json, type, context) -> read.apply(json.getAsJsonPrimitive());
  }

  static <T> JsonSerializer<T> writing(java.util.function.Function<T, Object> write) {
    return (value, type, context) -> context.serialize(write.apply(value));
  }

  /** Gives the call's result, or a future of it. */
  static Object start(Request r) throws IOException {
    var client = current == null ? null : current.withTimeout(Duration.ofMillis(r.timeoutMs));
    var account = new NewAccount(r.account, r.currency, r.allowNegative, r.creditLimit, r.metadata);
    var day = r.day == null ? null : LocalDate.parse(r.day);
    var legs = r.legs == null ? null : r.legs.toArray(Leg[]::new);
    return switch (r.call) {
      case "connect" -> {
        var config =
            Config.of(r.addresses)
                .withToken(r.token)
                .withHistory(r.history)
                .withSilenceTimeout(Duration.ofMillis(r.silenceTimeoutMs));
        current =
            Client.connect(r.tls ? config.withTls(r.ca == null ? null : Path.of(r.ca)) : config);
        yield null;
      }
      case "close" -> {
        client.close();
        yield null;
      }
      case "history" -> client.history();
      case "address" -> client.address();
      case "newId" -> Client.newId();
      case "openAccount" -> client.openAccount(account);
      case "openNamedAccount" -> client.openNamedAccount(r.name, account);
      case "account" -> client.account(r.account, r.at, day, r.details);
      case "findAccount" -> client.findAccount(r.name, r.at);
      case "accounts" -> client.accounts(r.prefix).toList();
      case "freezeAccount" -> client.freezeAccount(r.account, r.id);
      case "unfreezeAccount" -> client.unfreezeAccount(r.account, r.id);
      case "closeAccount" -> client.closeAccount(r.account, r.id, r.sweepTo);
      case "setCreditLimit" -> client.setCreditLimit(r.account, r.id, r.creditLimit);
      case "setLimits" -> client.setLimits(r.account, r.id, r.limits);
      case "setMetadata" -> client.setMetadata(r.account, r.id, r.metadata);
      case "closePeriod" -> client.closePeriod(r.id, day);
      case "balances" ->
          r.stalenessMs == 0
              ? client.balances(r.accounts, r.at, day)
              : client.balancesWithin(r.accounts, Duration.ofMillis(r.stalenessMs));
      case "statement", "statementPages" -> {
        var query = StatementQuery.of(r.account).between(r.after, r.through).withEffectiveThrough(day);
        query = query.withEffectiveAfter(r.afterDay).withOldestFirst(r.oldestFirst).withDetails(r.details);
        yield (r.call.equals("statement") ? client.statement(query) : client.statementPages(query)).toList();
      }
      case "changes" -> follow(client, r);
      case "audit" -> client.queryAudit(new AuditQuery(r.at, r.prefix, day, r.digest, r.depth));
      case "transfer" -> client.transfer(r.transfer);
      case "transferMany" -> {
        var sent = r.transfers.stream().map(client::transfer).toList();
        yield sent.stream()
            .map(it -> it.handle((receipt, e) -> e == null ? receipt : e.getCause()).join())
            .toList();
      }
      case "transferAtomically" -> client.transferAtomically(r.transfers);
      case "transferInOrder" ->
          client.transferInOrder(r.transfers).join().stream()
              .map(it -> it.error() == null ? it.receipt() : it.error())
              .toList();
      case "taggedTransfers" -> client.taggedTransfers(r.label).toList();
      case "taggedHolds" -> client.taggedHolds(r.label).toList();
      case "findTransferByReference" -> client.findTransferByReference(r.reference);
      case "findHoldByReference" -> client.findHoldByReference(r.reference);
      case "findTransfer" -> client.findTransfer(r.payer, r.id);
      case "placeHold" -> client.placeHold(r.transfer, Duration.ofMillis(r.lifetimeMs));
      case "adjustHold" -> {
        var lifetime = r.lifetimeMs == 0 ? null : Duration.ofMillis(r.lifetimeMs);
        var adjustment =
            legs == null
                ? Adjustment.of(r.payer, r.hold, r.id)
                : Adjustment.of(r.payer, r.hold, r.id, legs);
        yield client.adjustHold(adjustment.withLifetime(lifetime));
      }
      case "captureHold" -> {
        var capture = legs == null ? Capture.of(r.payer, r.hold) : Capture.of(r.payer, r.hold, legs);
        capture = capture.withId(r.id).withOver(r.over).withEffectiveDay(r.effectiveDay);
        capture = capture.withForce(r.force).withMetadata(r.metadata).withEffectiveAt(r.effectiveAt);
        yield client.captureHold(r.isFinal == null ? capture : capture.withFinal(r.isFinal));
      }
      case "voidHold" -> client.voidHold(r.payer, r.hold);
      case "findHold" -> client.findHold(r.payer, r.hold);
      case "holds" -> client.holds(r.account).toList();
      case "keepPaying" -> keepPaying(client, r);
      default -> throw new IllegalArgumentException(r.call);
    };
  }

  static ChangePage follow(Client client, Request r) {
    var query = r.since == null ? FeedQuery.from(r.cursor) : FeedQuery.since(r.since);
    if (r.firstAccount != null) query = query.withAccounts(r.firstAccount, r.lastAccount);
    var changes = new ArrayList<Change>();
    for (var pages = client.changes(query).iterator(); ; ) {
      var page = pages.next();
      changes.addAll(page.changes());
      if (page.changes().stream().anyMatch(change -> r.untilId.equals(change.id()))) {
        return new ChangePage(changes, page.through(), page.cursor());
      }
    }
  }

  static long keepPaying(Client client, Request r) {
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(r.seconds);
    var counts = new ArrayList<CompletableFuture<Long>>();
    for (long[] pair : r.pairs) {
      counts.add(new CompletableFuture<>());
      pay(client, pair, end, 0, counts.get(counts.size() - 1));
    }
    return counts.stream().mapToLong(CompletableFuture::join).sum();
  }

  static void pay(Client client, long[] pair, long end, long made, CompletableFuture<Long> count) {
    if (System.nanoTime() >= end) {
      count.complete(made);
      return;
    }
    client
        .transfer(Transfer.of(Client.newId(), new Leg(pair[0], -1), new Leg(pair[1], 1)))
        .whenComplete(
            (receipt, error) -> {
              if (error == null) pay(client, pair, end, made + 1, count);
              else count.completeExceptionally(error);
            });
  }

  static void answer(Request request) {
    var answer = new HashMap<String, Object>(Map.of("tag", request.tag));
    try {
      Object result = start(request);
      answer.put("result", result instanceof CompletableFuture<?> future ? future.join() : result);
    } catch (IOException | RuntimeException failure) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      if (!(cause instanceof TallyException)) throw new IllegalStateException(cause);
      answer.put("error", cause);
    }
    System.out.println(GSON.toJson(answer));
  }

  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    var threads = Executors.newCachedThreadPool();
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
        .lines()
        .forEach(line -> threads.execute(() -> answer(GSON.fromJson(line, Request.class))));
    threads.shutdown();
  }
}
