package tallydb.client;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tallydb.client.TallyException.Code;

/** Between the library's types and protobuf's. */
final class Messages {
  private static final Instant LAST_TIMESTAMP = fromTimestamp(Long.MAX_VALUE);

  private Messages() {}

  static <T> T parse(Parser<T> parser, byte[] encoded) {
    try {
      return parser.parseFrom(encoded);
    } catch (InvalidProtocolBufferException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Protobuf writes half of a surrogate pair as "?", so that different ids become the same. */
  static boolean hasLostText(Message message, byte[] encoded) {
    for (byte each : encoded) {
      if (each == '?') return !parse(message.getParserForType(), encoded).equals(message);
    }
    return false;
  }

  /** The constant that has this name in capitals, or else {@code other}. */
  static <E extends Enum<E>> E named(String name, E other) {
    try {
      return Enum.valueOf(other.getDeclaringClass(), name.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException unknown) {
      return other;
    }
  }

  /** Sets an optional field, unless the value is null. */
  static <T> void set(Consumer<T> setter, T value) {
    if (value != null) setter.accept(value);
  }

  /** The same for a time. One that no timestamp can hold becomes the first or the last. */
  static void setTime(LongConsumer setter, Instant time) {
    if (time == null) return;
    if (time.isBefore(Instant.EPOCH)) setter.accept(0);
    else if (time.isAfter(LAST_TIMESTAMP)) setter.accept(Long.MAX_VALUE);
    else setter.accept(time.getEpochSecond() * 1_000_000_000 + time.getNano());
  }

  /** The same for a business date, which must be exact. */
  static void setDate(LongConsumer setter, Instant date, LocalDate day) {
    if (day != null && date != null) {
      throw new TallyException(Code.INVALID, "cannot go with effectiveAt", "effective_day");
    }
    // A release that has no time zones takes the day's start in UTC.
    if (day != null) date = day.atStartOfDay(ZoneOffset.UTC).toInstant();
    if (date != null && (date.isBefore(Instant.EPOCH) || date.isAfter(LAST_TIMESTAMP))) {
      throw new TallyException(Code.INVALID, "no timestamp can hold this time", "effective_at");
    }
    setTime(setter, date);
  }

  static void setDay(Consumer<String> setter, LocalDate day) {
    if (day != null) setter.accept(day.toString());
  }

  static Instant fromTimestamp(long timestamp) {
    return Instant.ofEpochSecond(0, timestamp);
  }

  static TallyException fromProblem(tallydb.v1.Problem it) {
    return new TallyException(
        named(it.getCode(), Code.OTHER), it.getDetail(), it.hasField() ? it.getField() : null);
  }

  static List<tallydb.v1.Leg> toLegs(List<Leg> legs) {
    return legs.stream().map(Messages::toLeg).toList();
  }

  static tallydb.v1.Transfer toTransfer(Transfer transfer) {
    var message =
        tallydb.v1.Transfer.newBuilder().setId(transfer.id()).addAllLegs(toLegs(transfer.legs()));
    set(message::setMetadata, transfer.metadata());
    set(message::setReference, transfer.reference());
    setDate(message::setEffectiveAt, transfer.effectiveAt(), transfer.effectiveDay());
    setDay(message::setEffectiveDay, transfer.effectiveDay());
    message.addAllTags(transfer.tags());
    if (transfer.force()) message.setForce(true);
    if (transfer.upTo()) message.setUpTo(true);
    if (transfer.reverses() != null) {
      message
          .getReversesBuilder()
          .setPayer(transfer.reverses().payer())
          .setId(transfer.reverses().id());
    }
    return message.build();
  }

  static tallydb.v1.NewAccount.Builder toNewAccount(NewAccount account) {
    var message = tallydb.v1.NewAccount.newBuilder().setId(account.id());
    set(message::setCurrency, account.currency());
    set(message::setMetadata, account.metadata());
    return message.setCreditLimit(account.creditLimit()).setAllowNegative(account.allowNegative());
  }

  static Receipt fromReceipt(tallydb.v1.Receipt it) {
    var receipt = receipt(it.getPayer(), it.getTimestamp(), it.getReason(), it.getAccount());
    return it.hasAmount() ? sweeping(receipt, it.getAmount()) : receipt;
  }

  static Result fromResult(tallydb.v1.TransferResult it) {
    if (it.hasProblem()) return new Result(null, fromProblem(it.getProblem()));
    return new Result(fromReceipt(it.getReceipt()), null);
  }

  /** Whether it is the answer of a batch which a retry may take further. */
  static boolean isCutShort(tallydb.v1.StreamAnswer answer) {
    // A problem with a field is that of an item which waits for an invalid one.
    return answer.getResults().getResultsList().stream()
        .filter(it -> it.hasProblem() && !it.getProblem().hasField())
        .anyMatch(it -> fromProblem(it.getProblem()).isTransient());
  }

  static Receipt fromHoldReceipt(tallydb.v1.HoldReceipt it) {
    var receipt = receipt(it.getPayer(), it.getTimestamp(), it.getReason(), it.getAccount());
    return expiring(receipt, it.getExpiresAt());
  }

  static RecordedTransfer fromRecordedTransfer(tallydb.v1.RecordedTransfer it) {
    var transfer =
        new Transfer(
            it.getId(),
            fromLegs(it.getLegsList()),
            orNull(it.getMetadata()),
            orNull(it.getReference()),
            it.hasReverses() ? fromKey(it.getReverses()) : null,
            it.hasEffectiveAt() ? fromTimestamp(it.getEffectiveAt()) : null,
            it.getTagsList(),
            it.getForce(),
            it.getUpTo());
    var receipt = receipt(it.getPayer(), it.getTimestamp(), it.getReason(), it.getAccount());
    if (it.hasAmount()) receipt = sweeping(receipt, it.getAmount());
    return new RecordedTransfer(transfer, receipt, orNull(it.getHold()));
  }

  static RecordedHold fromRecordedHold(tallydb.v1.RecordedHold it) {
    var held =
        Transfer.of(it.getId(), fromLegs(it.getLegsList()).toArray(Leg[]::new))
            .withMetadata(orNull(it.getMetadata()))
            .withReference(orNull(it.getReference()))
            .withReverses(it.hasReverses() ? fromKey(it.getReverses()) : null)
            .withTags(it.getTagsList());
    var receipt = receipt(it.getPayer(), it.getTimestamp(), it.getReason(), it.getAccount());
    return new RecordedHold(
        held,
        expiring(receipt, it.getExpiresAt()),
        named(it.getStatus(), RecordedHold.State.OTHER),
        fromLegs(it.getCapturedList()),
        it.getCapturesList().stream().map(Messages::fromCapture).toList());
  }

  static Account fromAccount(tallydb.v1.Account it) {
    return new Account(
        it.getId(),
        it.getBalance(),
        it.getAvailable(),
        it.getCreditLimit(),
        it.getCurrency(),
        it.getAllowNegative(),
        named(it.getState(), Account.State.OTHER),
        fromTimestamp(it.getTimestamp()),
        orNull(it.getName()),
        orNull(it.getMetadata()),
        new Limits(
            it.hasMinBalance() ? it.getMinBalance() : null,
            it.hasMaxBalance() ? it.getMaxBalance() : null,
            it.getBlockDebits(),
            it.hasDailyDebits() ? it.getDailyDebits() : null),
        it.hasDebitedToday() ? it.getDebitedToday() : null);
  }

  static Snapshot fromBalances(tallydb.v1.Balances snapshot) {
    Map<Long, Long> balances = new HashMap<>();
    for (var it : snapshot.getBalancesList()) {
      if (it.hasBalance()) balances.put(it.getAccount(), it.getBalance());
    }
    return new Snapshot(balances, fromTimestamp(snapshot.getTimestamp()));
  }

  static StatementPage fromStatement(tallydb.v1.Statement it) {
    var entries = it.getEntriesList().stream().map(Messages::fromEntry).toList();
    return new StatementPage(entries, it.getOpening(), it.getClosing(), it.getCurrency());
  }

  private static Entry fromEntry(tallydb.v1.Entry it) {
    return new Entry(
        it.getPayer(),
        it.getId(),
        it.getAmount(),
        it.getBalance(),
        fromTimestamp(it.getTimestamp()),
        orNull(it.getMetadata()),
        orNull(it.getReference()),
        it.hasEffectiveAt() ? fromTimestamp(it.getEffectiveAt()) : null,
        fromLegs(it.getLegsList()),
        it.hasReverses() ? fromKey(it.getReverses()) : null,
        orNull(it.getHold()),
        List.copyOf(it.getTagsList()));
  }

  static ChangePage fromChangePage(tallydb.v1.ChangePage it) {
    var changes = it.getChangesList().stream().map(Messages::fromChange).toList();
    String cursor = OlderNode.given(it.getCursor());
    return new ChangePage(changes, fromTimestamp(it.getThrough()), cursor);
  }

  static Audit fromAudit(tallydb.v1.Audit it) {
    return new Audit(
        it.getAccounts(),
        fromTotals(it.getTotalsMap()),
        it.getBalanced(),
        fromTimestamp(it.getTimestamp()),
        orNull(it.getDigest()),
        it.getGroupsList().stream().map(Messages::fromGroup).toList());
  }

  private static Audit.Group fromGroup(tallydb.v1.AuditGroup it) {
    return new Audit.Group(orNull(it.getPrefix()), it.getAccounts(), fromTotals(it.getTotalsMap()));
  }

  private static Map<String, BigInteger> fromTotals(Map<String, String> decimals) {
    Map<String, BigInteger> totals = new HashMap<>();
    decimals.forEach((currency, total) -> totals.put(currency, new BigInteger(total)));
    return totals;
  }

  private static Receipt receipt(long payer, long timestamp, String reason, long account) {
    // Every outcome has a timestamp. An answer of another kind must not pass for a commit.
    if (timestamp == 0) throw new TallyException(Code.OUTCOME_UNKNOWN, "the answer is no receipt");
    var decline =
        Optional.ofNullable(orNull(reason))
            .map(name -> new Decline(named(name, Decline.Reason.OTHER), account));
    return new Receipt(payer, fromTimestamp(timestamp), decline);
  }

  private static Receipt expiring(Receipt hold, long expiresAt) {
    if (hold.decline().isPresent()) return hold;
    var expiry = Optional.of(fromTimestamp(expiresAt));
    return new Receipt(hold.payer(), hold.time(), hold.decline(), expiry, Optional.empty());
  }

  private static Receipt sweeping(Receipt it, long amount) {
    return new Receipt(it.payer(), it.time(), it.decline(), it.expiresAt(), Optional.of(amount));
  }

  private static Change fromChange(tallydb.v1.Change it) {
    return new Change(
        it.getKind(),
        fromTimestamp(it.getTimestamp()),
        it.hasPayer() ? it.getPayer() : null,
        it.hasAccount() ? it.getAccount() : null,
        orNull(it.getId()),
        fromLegs(it.getLegsList()),
        orNull(it.getMetadata()),
        orNull(it.getReference()),
        it.hasReverses() ? fromKey(it.getReverses()) : null,
        it.hasEffectiveAt() ? fromTimestamp(it.getEffectiveAt()) : null,
        orNull(it.getHold()),
        it.hasFinal() ? it.getFinal() : null,
        it.hasExpiresAt() ? fromTimestamp(it.getExpiresAt()) : null,
        orNull(it.getCurrency()),
        it.hasAllowNegative() ? it.getAllowNegative() : null,
        it.hasCreditLimit() ? it.getCreditLimit() : null,
        orNull(it.getName()),
        List.copyOf(it.getTagsList()),
        it.getForce(),
        it.getUpTo(),
        it.hasThrough() ? LocalDate.parse(it.getThrough()) : null,
        it.getKind().equals("limits_set") ? fromLimits(it) : null);
  }

  private static Limits fromLimits(tallydb.v1.Change it) {
    return new Limits(
        it.hasMinBalance() ? it.getMinBalance() : null,
        it.hasMaxBalance() ? it.getMaxBalance() : null,
        it.getBlockDebits(),
        it.hasDailyDebits() ? it.getDailyDebits() : null);
  }

  private static RecordedCapture fromCapture(tallydb.v1.Capture it) {
    return new RecordedCapture(
        it.getId(), fromLegs(it.getLegsList()), fromTimestamp(it.getTimestamp()));
  }

  private static Transfer.Key fromKey(tallydb.v1.TransferKey it) {
    return new Transfer.Key(it.getPayer(), it.getId());
  }

  private static tallydb.v1.Leg toLeg(Leg leg) {
    var message = tallydb.v1.Leg.newBuilder().setAccount(leg.account()).setAmount(leg.amount());
    set(message::setCurrency, leg.currency());
    set(message::setName, leg.name());
    return message.build();
  }

  private static List<Leg> fromLegs(List<tallydb.v1.Leg> legs) {
    return legs.stream()
        .map(it -> new Leg(it.getAccount(), it.getAmount(), it.getCurrency()))
        .toList();
  }

  private static String orNull(String text) {
    return text.isEmpty() ? null : text;
  }
}
