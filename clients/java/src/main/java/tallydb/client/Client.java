package tallydb.client;

import static tallydb.client.Messages.set;
import static tallydb.client.Messages.setDay;
import static tallydb.client.Messages.setTime;
import static tallydb.client.Retries.Effect.READ;
import static tallydb.client.Retries.Effect.WRITE;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tallydb.client.Retries.Effect;
import tallydb.client.TallyException.Code;
import tallydb.v1.AccountPage;
import tallydb.v1.AdjustHoldRequest;
import tallydb.v1.AuditRequest;
import tallydb.v1.CaptureHoldRequest;
import tallydb.v1.ChangeStateRequest;
import tallydb.v1.ClosePeriodRequest;
import tallydb.v1.CreateTransfersRequest;
import tallydb.v1.CreateTransfersResponse;
import tallydb.v1.FindAccountRequest;
import tallydb.v1.FindRequest;
import tallydb.v1.GetAccountRequest;
import tallydb.v1.GetBalancesRequest;
import tallydb.v1.GetHoldRequest;
import tallydb.v1.GetTransferRequest;
import tallydb.v1.Hold;
import tallydb.v1.HoldPage;
import tallydb.v1.ListAccountsRequest;
import tallydb.v1.ListChangesRequest;
import tallydb.v1.ListEntriesRequest;
import tallydb.v1.ListHoldsRequest;
import tallydb.v1.ListTaggedRequest;
import tallydb.v1.SetCreditLimitRequest;
import tallydb.v1.SetLimitsRequest;
import tallydb.v1.SetMetadataRequest;
import tallydb.v1.Statement;
import tallydb.v1.StreamAnswer;
import tallydb.v1.StreamRequest;
import tallydb.v1.StreamRequests;
import tallydb.v1.TransferPage;
import tallydb.v1.TransferResult;
import tallydb.v1.VoidHoldRequest;

/**
 * A connection to a cluster. Make one for the process: it batches the requests of all threads.
 *
 * <p>A request is retried, on another node if need be, until it has an answer or its time is up. A
 * call that fails completes its future with a {@link TallyException}. Cancelling a future does not
 * stop its request.
 *
 * <p>Account ids are unsigned, so print them with {@link Long#toUnsignedString}. A read with no
 * time sees every commit that has been acknowledged.
 */
public final class Client implements AutoCloseable {
  /** A request must fit in a stream's message of 1 MiB, even behind a batch that is nearly full. */
  private static final int MAX_REQUEST_BYTES = 768 << 10;

  /** A larger batch goes as a unary call, whose body has at most 16 MiB with gRPC's prefix. */
  private static final int MAX_UNARY_BYTES = (16 << 20) - 5;

  /** How long a poll of the feed waits for a change. */
  private static final Duration POLL = Duration.ofSeconds(1);

  /** A list's first page is small, since it is often all that is read. The others are not. */
  private static final int LATER_PAGE = 1000;

  private static final AtomicLong TAGS = new AtomicLong();

  private final Connection connection;
  private final Duration timeout;

  private Client(Connection connection, Duration timeout) {
    this.connection = connection;
    this.timeout = Config.capped(timeout);
  }

  /**
   * Returns at once, and connects in the background.
   *
   * @throws IOException if the authority's file cannot be read
   */
  public static Client connect(Config config) throws IOException {
    return new Client(new Connection(config), config.timeout());
  }

  /**
   * Makes a time-ordered id (UUID version 7). Store it first, to send the write again after a
   * crash.
   */
  public static String newId() {
    // RFC 9562: a random UUID, with milliseconds in its first 48 bits and another version.
    var random = UUID.randomUUID();
    long high =
        System.currentTimeMillis() << 16 | 0x7000 | (random.getMostSignificantBits() & 0xfff);
    return new UUID(high, random.getLeastSignificantBits()).toString();
  }

  /** Gives a view of this client, on the same connection, whose calls have another timeout. */
  public Client withTimeout(Duration timeout) {
    return new Client(connection, timeout);
  }

  /** That of the node that the client is using. */
  public String address() {
    return connection.address();
  }

  /** The history of the books that the client keeps to, or null until a node has answered. */
  public String history() {
    return connection.history();
  }

  /** Ends the calls under way, and all later ones, as closed or with an unknown outcome. */
  @Override
  public void close() {
    connection.close();
  }

  /** Opens an account. To find it open already, on the same terms, is no error. */
  public CompletableFuture<Void> openAccount(NewAccount account) {
    return ask(WRITE, request().setOpenAccount(Messages.toNewAccount(account)))
        .thenApply(answer -> null);
  }

  /**
   * The same for an account with a name, which is unique and never changes. Gives its number. If
   * the account's id is zero, the cluster picks one.
   */
  public CompletableFuture<Long> openNamedAccount(String name, NewAccount account) {
    var message = Messages.toNewAccount(account).setName(name);
    if (account.id() == 0) message.clearId();
    return ask(WRITE, request().setOpenAccount(message)).thenApply(it -> it.getOpened().getId());
  }

  public CompletableFuture<Account> account(long id) {
    return account(id, null);
  }

  /** Reads an account, or fails as not found if it did not exist at that time. */
  public CompletableFuture<Account> account(long id, Instant at) {
    return account(id, at, null, false);
  }

  /**
   * The same, but unless {@code effectiveThrough} is null, only the transfers that are dated up to
   * that day count. With {@code details}, the account has its name and metadata.
   */
  public CompletableFuture<Account> account(
      long id, Instant at, LocalDate effectiveThrough, boolean details) {
    var message = GetAccountRequest.newBuilder().setId(id);
    setTime(message::setAt, at);
    setDay(message::setEffectiveThrough, effectiveThrough);
    if (details) message.setDetails(true);
    return readAccount(request().setGetAccount(message));
  }

  /** Reads the account that has this name, at this time, or with null at present. */
  public CompletableFuture<Account> findAccount(String name, Instant at) {
    var message = FindAccountRequest.newBuilder().setName(name);
    setTime(message::setAt, at);
    return readAccount(request().setFindAccount(message));
  }

  /**
   * Goes through the accounts whose names begin with this prefix, in order of name. It blocks and
   * throws as {@link #statement} does.
   */
  public Stream<Account> accounts(String prefix) {
    var message = ListAccountsRequest.newBuilder().setPrefix(prefix);
    return pages(
            () -> request().setListAccounts(message),
            StreamAnswer::getAccounts,
            AccountPage::hasNext,
            page -> message.setLimit(LATER_PAGE).setCursor(page.getNext()))
        .flatMap(page -> page.getAccountsList().stream().map(Messages::fromAccount));
  }

  /** Has the account decline transfers. Like each change below, it happens once for its id. */
  public CompletableFuture<Receipt> freezeAccount(long account, String id) {
    return write(request().setFreezeAccount(change(account, id)));
  }

  /** Ends a freeze. That takes a role as high as any that set or repeated it. */
  public CompletableFuture<Receipt> unfreezeAccount(long account, String id) {
    return write(request().setUnfreezeAccount(change(account, id)));
  }

  /**
   * Closes an account for good. Its balance moves to {@code sweepTo}, and if that is null, the
   * account must be empty.
   */
  public CompletableFuture<Receipt> closeAccount(long account, String id, Long sweepTo) {
    var message = change(account, id);
    set(message::setSweepTo, sweepTo);
    return write(request().setCloseAccount(message));
  }

  /** Sets how far below zero the account may go. */
  public CompletableFuture<Receipt> setCreditLimit(long account, String id, long creditLimit) {
    var message = SetCreditLimitRequest.newBuilder().setAccount(account).setId(id);
    return write(request().setSetCreditLimit(message.setCreditLimit(creditLimit)));
  }

  /**
   * Replaces the account's limits. Loosening one takes a role as high as any that set or repeated
   * it.
   */
  public CompletableFuture<Receipt> setLimits(long account, String id, Limits limits) {
    var message = SetLimitsRequest.newBuilder().setAccount(account).setId(id);
    set(message::setMinBalance, limits.minBalance());
    set(message::setMaxBalance, limits.maxBalance());
    set(message::setDailyDebits, limits.dailyDebits());
    return write(request().setSetLimits(message.setBlockDebits(limits.blockDebits())));
  }

  /** Replaces the account's metadata, or with null clears it. */
  public CompletableFuture<Receipt> setMetadata(long account, String id, String metadata) {
    var message = SetMetadataRequest.newBuilder().setAccount(account).setId(id);
    set(message::setMetadata, metadata);
    return write(request().setSetMetadata(message));
  }

  public CompletableFuture<Snapshot> balances(Collection<Long> ids) {
    return balances(ids, null);
  }

  /** Reads up to 65,536 balances at one moment. */
  public CompletableFuture<Snapshot> balances(Collection<Long> ids, Instant at) {
    return balances(ids, at, null);
  }

  /** The same, of only the transfers that are dated up to this day. */
  public CompletableFuture<Snapshot> balances(
      Collection<Long> ids, Instant at, LocalDate effectiveThrough) {
    var message = GetBalancesRequest.newBuilder().addAllAccounts(ids);
    setDay(message::setEffectiveThrough, effectiveThrough);
    setTime(message::setAt, at);
    return readBalances(message);
  }

  /**
   * Reads balances at any one moment that is at most this long ago, so that a nearby replica can
   * answer.
   */
  public CompletableFuture<Snapshot> balancesWithin(Collection<Long> ids, Duration maxStaleness) {
    if (maxStaleness.isNegative()) {
      return CompletableFuture.failedFuture(
          new TallyException(Code.INVALID, "must not be negative", "max_staleness_ms"));
    }
    var message = GetBalancesRequest.newBuilder().addAllAccounts(ids);
    return readBalances(message.setMaxStalenessMs(TimeUnit.MILLISECONDS.convert(maxStaleness)));
  }

  private CompletableFuture<Snapshot> readBalances(GetBalancesRequest.Builder message) {
    return ask(READ, request().setGetBalances(message))
        .thenApply(answer -> Messages.fromBalances(answer.getBalances()));
  }

  /**
   * Goes through an account's entries. This blocks to fetch the first page, and the stream blocks
   * for each later one. Either may throw a {@link TallyException}.
   */
  public Stream<Entry> statement(StatementQuery query) {
    return statementPages(query).flatMap(page -> page.entries().stream());
  }

  /** The same, a page at a time. There is at least one, and each has the period's balances. */
  public Stream<StatementPage> statementPages(StatementQuery query) {
    var message = ListEntriesRequest.newBuilder().setAccount(query.account());
    message.setOrder(query.oldestFirst() ? "oldest" : "newest").setDetails(query.details());
    setTime(message::setAfter, query.after());
    setTime(message::setThrough, query.through());
    setDay(message::setEffectiveAfter, query.effectiveAfter());
    setDay(message::setEffectiveThrough, query.effectiveThrough());
    return Stream.iterate(
            entries(message),
            Objects::nonNull,
            page ->
                page.getContinues()
                    ? entries(
                        message.setLimit(LATER_PAGE).setCursor(OlderNode.given(page.getNext())))
                    : null)
        .map(OlderNode::withBalances)
        .map(Messages::fromStatement);
  }

  /**
   * Follows the change feed for ever. If nothing changes, an empty page comes every second. It
   * blocks and throws as {@link #statement} does.
   */
  public Stream<ChangePage> changes(FeedQuery query) {
    return Stream.iterate(poll(query), page -> poll(query.following(page)));
  }

  public CompletableFuture<Audit> audit() {
    return audit(null);
  }

  /** Sums every balance. It needs the role of an auditor or an admin. */
  public CompletableFuture<Audit> audit(Instant at) {
    return queryAudit(AuditQuery.at(at));
  }

  /** The same, with more choices. */
  public CompletableFuture<Audit> queryAudit(AuditQuery query) {
    var message = AuditRequest.newBuilder().setDigest(query.digest());
    setTime(message::setAt, query.at());
    set(message::setPrefix, query.prefix());
    set(message::setGroupByDepth, query.groupByDepth());
    setDay(message::setEffectiveThrough, query.effectiveThrough());
    return call("Ledger/RunAudit", message, tallydb.v1.Audit.parser(), null)
        .thenApply(sums -> message.hasGroupByDepth() ? OlderNode.withGroups(sums) : sums)
        .thenApply(Messages::fromAudit);
  }

  /**
   * Has later transfers declined if they are dated up to this day. It is for a treasurer or an
   * admin.
   */
  public CompletableFuture<Receipt> closePeriod(String id, LocalDate through) {
    var message = ClosePeriodRequest.newBuilder().setId(id).setThrough(through.toString());
    return write(request().setClosePeriod(message));
  }

  /** Commits or declines a transfer, once however often it is sent. */
  public CompletableFuture<Receipt> transfer(Transfer transfer) {
    try {
      return write(request().setCreateTransfer(Messages.toTransfer(transfer)));
    } catch (TallyException invalid) {
      return CompletableFuture.failedFuture(invalid);
    }
  }

  /**
   * Commits all of up to 1,000 transfers or declines all. What one credits, a later one may spend.
   */
  public CompletableFuture<List<Receipt>> transferAtomically(List<Transfer> transfers) {
    return sendBatch("atomic", transfers)
        .thenApply(
            results -> results.stream().map(it -> Messages.fromReceipt(it.getReceipt())).toList());
  }

  /**
   * Sends up to 1,000 transfers as if each had waited for the outcome of the one before. If any
   * outcome is unknown, send all of them again.
   */
  public CompletableFuture<List<Result>> transferInOrder(List<Transfer> transfers) {
    return sendBatch("ordered", transfers)
        .thenApply(results -> results.stream().map(Messages::fromResult).toList());
  }

  /**
   * Goes through the transfers that committed with this tag, newest first. It blocks and throws as
   * {@link #statement} does.
   */
  public Stream<RecordedTransfer> taggedTransfers(String tag) {
    var message = ListTaggedRequest.newBuilder().setTag(tag);
    return pages(
            () -> request().setListTaggedTransfers(message),
            StreamAnswer::getTransfers,
            TransferPage::getContinues,
            page -> message.setLimit(LATER_PAGE).setCursor(OlderNode.given(page.getNext())))
        .map(TransferPage::getTransfersList)
        .map(OlderNode.refuseRepeats(it -> it.getPayer() + "/" + it.getId()))
        .flatMap(page -> page.stream().map(Messages::fromRecordedTransfer));
  }

  /**
   * Looks a transfer up under any account that it debits. If it is not found, it has no outcome
   * yet, but may still get one.
   */
  public CompletableFuture<RecordedTransfer> findTransfer(long payer, String id) {
    return readTransfer(
        request().setGetTransfer(GetTransferRequest.newBuilder().setPayer(payer).setId(id)));
  }

  /** Finds the transfer that committed with this reference. */
  public CompletableFuture<RecordedTransfer> findTransferByReference(String reference) {
    return readTransfer(
        request().setFindTransfer(FindRequest.newBuilder().setReference(reference)));
  }

  /**
   * Sets a transfer's debits aside until it is captured or voided, or its lifetime is over. Placing
   * a hold again does not extend it: the receipt's {@code expiresAt} stays as it was.
   */
  public CompletableFuture<Receipt> placeHold(Transfer hold, Duration lifetime) {
    if (hold.effectiveAt() != null || hold.effectiveDay() != null || hold.force() || hold.upTo()) {
      String detail = "a hold has no effective date, and is neither forced nor a sweep";
      return CompletableFuture.failedFuture(new TallyException(Code.INVALID, detail));
    }
    var message = Hold.newBuilder().setId(hold.id()).addAllLegs(Messages.toLegs(hold.legs()));
    message.setExpiresInMs(TimeUnit.MILLISECONDS.convert(lifetime));
    set(message::setMetadata, hold.metadata());
    set(message::setReference, hold.reference());
    message.addAllTags(hold.tags());
    if (hold.reverses() != null) message.setReverses(Messages.toTransfer(hold).getReverses());
    return ask(WRITE, request().setPlaceHold(message))
        .thenApply(answer -> Messages.fromHoldReceipt(answer.getHoldReceipt()));
  }

  /** Raises, lowers or extends a hold. */
  public CompletableFuture<Receipt> adjustHold(Adjustment adjustment) {
    var message = AdjustHoldRequest.newBuilder().setPayer(adjustment.payer());
    message.setId(adjustment.hold()).setAdjustmentId(adjustment.id());
    try {
      message.addAllLegs(OptionalLegs.toMessages(adjustment.legs()));
    } catch (TallyException invalid) {
      return CompletableFuture.failedFuture(invalid);
    }
    set(it -> message.setExpiresInMs(TimeUnit.MILLISECONDS.convert(it)), adjustment.lifetime());
    return ask(WRITE, request().setAdjustHold(message))
        .thenApply(answer -> Messages.fromHoldReceipt(answer.getHoldReceipt()));
  }

  /** Moves some or all of what a hold set aside. */
  public CompletableFuture<Receipt> captureHold(Capture capture) {
    var message = CaptureHoldRequest.newBuilder().setPayer(capture.payer()).setId(capture.hold());
    message.setFinal(capture.isFinal());
    set(message::setCaptureId, capture.id());
    message.setOver(capture.over()).setForce(capture.force());
    set(message::setMetadata, capture.metadata());
    try {
      message.addAllLegs(OptionalLegs.toMessages(capture.legs()));
      Messages.setDate(message::setEffectiveAt, capture.effectiveAt(), capture.effectiveDay());
      setDay(message::setEffectiveDay, capture.effectiveDay());
    } catch (TallyException invalid) {
      return CompletableFuture.failedFuture(invalid);
    }
    return write(request().setCaptureHold(message));
  }

  /** Gives back what is left of a hold. */
  public CompletableFuture<Receipt> voidHold(long payer, String hold) {
    return write(request().setVoidHold(VoidHoldRequest.newBuilder().setPayer(payer).setId(hold)));
  }

  /** Looks a hold up under any account that it debits. */
  public CompletableFuture<RecordedHold> findHold(long payer, String hold) {
    return readHold(request().setGetHold(GetHoldRequest.newBuilder().setPayer(payer).setId(hold)));
  }

  /** Finds the hold that was placed with this reference. */
  public CompletableFuture<RecordedHold> findHoldByReference(String reference) {
    return readHold(request().setFindHold(FindRequest.newBuilder().setReference(reference)));
  }

  /**
   * Goes through the holds that are in force against an account, newest first. It blocks and throws
   * as {@link #statement} does.
   */
  public Stream<RecordedHold> holds(long account) {
    var message = ListHoldsRequest.newBuilder().setAccount(account);
    return holdPages(
        () -> request().setListHolds(message),
        next -> message.setLimit(LATER_PAGE).setCursor(next));
  }

  /** The same for the holds that were placed with this tag, in force or not. */
  public Stream<RecordedHold> taggedHolds(String tag) {
    var message = ListTaggedRequest.newBuilder().setTag(tag);
    return holdPages(
        () -> request().setListTaggedHolds(message),
        next -> message.setLimit(LATER_PAGE).setCursor(next));
  }

  private Stream<RecordedHold> holdPages(
      Supplier<StreamRequest.Builder> request, Consumer<String> setCursor) {
    return pages(
            request,
            StreamAnswer::getHolds,
            HoldPage::getContinues,
            page -> setCursor.accept(OlderNode.given(page.getNext())))
        .map(HoldPage::getHoldsList)
        .map(OlderNode.refuseRepeats(it -> it.getPayer() + "/" + it.getId()))
        .flatMap(page -> page.stream().map(Messages::fromRecordedHold));
  }

  /** The pages of a list. {@code moveOn} makes {@code request} ask for what follows a page. */
  private <P> Stream<P> pages(
      Supplier<StreamRequest.Builder> request,
      Function<StreamAnswer, P> pageOf,
      Predicate<P> hasNext,
      Consumer<P> moveOn) {
    Supplier<P> fetch = () -> pageOf.apply(await(ask(READ, request.get())));
    return Stream.iterate(
        fetch.get(),
        Objects::nonNull,
        page -> {
          if (!hasNext.test(page)) return null;
          moveOn.accept(page);
          return fetch.get();
        });
  }

  private static ChangeStateRequest.Builder change(long account, String id) {
    return ChangeStateRequest.newBuilder().setAccount(account).setId(id);
  }

  private ChangePage poll(FeedQuery query) {
    long waitMs = Math.max(0, Math.min(POLL.toMillis(), timeout.toMillis() / 2));
    var message = ListChangesRequest.newBuilder().setWaitMs(waitMs);
    // A tenant may not name others' accounts. With no span, it gets its own.
    if (query.hasSpan()) {
      message.setFirstAccount(query.firstAccount()).setLastAccount(query.lastAccount());
    }
    set(message::setCursor, query.cursor());
    setTime(message::setSince, query.since());
    var page = call("Changes/ListChanges", message, tallydb.v1.ChangePage.parser(), POLL);
    return Messages.fromChangePage(await(page));
  }

  private Statement entries(ListEntriesRequest.Builder message) {
    var page = await(ask(READ, request().setListEntries(message))).getStatement();
    if (page.hasThrough() && !Messages.fromTimestamp(message.getThrough()).isAfter(Instant.now())) {
      throw new TallyException(
          TallyException.Code.CLOCK_UNCERTAIN,
          "the period has ended by this machine's clock, but not by the cluster's");
    }
    return page;
  }

  private static StreamRequest.Builder request() {
    return StreamRequest.newBuilder().setTag(TAGS.incrementAndGet());
  }

  private CompletableFuture<Receipt> write(StreamRequest.Builder request) {
    return ask(WRITE, request).thenApply(answer -> Messages.fromReceipt(answer.getReceipt()));
  }

  private CompletableFuture<List<TransferResult>> sendBatch(String mode, List<Transfer> transfers) {
    var message = CreateTransfersRequest.newBuilder().setMode(mode);
    try {
      transfers.forEach(transfer -> message.addTransfers(Messages.toTransfer(transfer)));
    } catch (TallyException invalid) {
      return CompletableFuture.failedFuture(invalid);
    }
    return ask(WRITE, request().setCreateTransfers(message))
        .thenApply(answer -> answer.getResults().getResultsList());
  }

  private CompletableFuture<Account> readAccount(StreamRequest.Builder request) {
    return ask(READ, request).thenApply(answer -> Messages.fromAccount(answer.getAccount()));
  }

  private CompletableFuture<RecordedTransfer> readTransfer(StreamRequest.Builder request) {
    return ask(READ, request)
        .thenApply(answer -> Messages.fromRecordedTransfer(answer.getTransfer()));
  }

  private CompletableFuture<RecordedHold> readHold(StreamRequest.Builder request) {
    return ask(READ, request).thenApply(answer -> Messages.fromRecordedHold(answer.getHold()));
  }

  /** Sends a request on the stream. */
  private CompletableFuture<StreamAnswer> ask(Effect effect, StreamRequest.Builder request) {
    long tag = request.getTag();
    var message = StreamRequests.newBuilder().addRequests(request).build();
    byte[] encoded = message.toByteArray();
    if (Messages.hasLostText(message, encoded)) return lostText();
    if (encoded.length > MAX_REQUEST_BYTES) {
      if (request.hasCreateTransfers()) return sendLargeBatch(request.getCreateTransfers());
      return tooLarge("a request", MAX_REQUEST_BYTES);
    }
    boolean needsCluster =
        effect == WRITE
            || request.hasGetAccount() && !request.getGetAccount().hasAt()
            || request.hasGetBalances()
                && !request.getGetBalances().hasAt()
                && request.getGetBalances().getMaxStalenessMs() == 0;
    return new Retries<>(effect, timeout, left -> connection.send(tag, encoded, needsCluster, left))
        .run();
  }

  private CompletableFuture<StreamAnswer> sendLargeBatch(CreateTransfersRequest batch) {
    if (batch.getSerializedSize() > MAX_UNARY_BYTES) return tooLarge("a batch", MAX_UNARY_BYTES);
    Function<byte[], StreamAnswer> parse =
        answer ->
            StreamAnswer.newBuilder()
                .setResults(Messages.parse(CreateTransfersResponse.parser(), answer))
                .build();
    return callUnary(WRITE, "Ledger/CreateTransfers", batch.toByteArray(), parse, null);
  }

  /**
   * Makes a unary call that changes nothing. A healthy node usually takes at most {@code work},
   * which is null if that is not known.
   */
  private <T> CompletableFuture<T> call(
      String method, Message.Builder request, Parser<T> parser, Duration work) {
    var message = request.build();
    byte[] encoded = message.toByteArray();
    if (Messages.hasLostText(message, encoded)) return lostText();
    return callUnary(READ, method, encoded, Function.identity(), work)
        .thenApply(answer -> Messages.parse(parser, answer));
  }

  private <T> CompletableFuture<T> callUnary(
      Effect effect, String method, byte[] encoded, Function<byte[], T> parse, Duration work) {
    long nanos = timeout.toNanos();
    LongFunction<CompletableFuture<T>> tryOnce =
        left ->
            effect == WRITE
                ? connection.write(method, encoded, parse, left, nanos - left)
                : connection.call(method, encoded, parse, left, work, nanos - left);
    return new Retries<>(effect, timeout, tryOnce).run();
  }

  private static <T> CompletableFuture<T> tooLarge(String what, int maxBytes) {
    String detail = what + " has at most " + maxBytes + " bytes";
    return CompletableFuture.failedFuture(new TallyException(Code.TOO_LARGE, detail));
  }

  private static <T> CompletableFuture<T> lostText() {
    String detail = "a string has half of a surrogate pair";
    return CompletableFuture.failedFuture(new TallyException(Code.INVALID, detail));
  }

  private static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof TallyException error ? error : failure;
    }
  }
}
