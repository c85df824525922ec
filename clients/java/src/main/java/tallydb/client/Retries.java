package tallydb.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import tallydb.client.TallyException.Code;
import tallydb.v1.StreamAnswer;
import tallydb.v1.TransferResultOrBuilder;

/**
 * Tries until there is an answer that another try would not change, or the time is up. This is the
 * one place that knows whether a call is in doubt.
 */
final class Retries<T> {
  enum Effect {
    READ,
    WRITE
  }

  // A pause is random up to a bound, which doubles from the first to the last ("full jitter").
  private static final long FIRST_PAUSE_NANOS = 10_000_000;
  private static final long LAST_PAUSE_NANOS = 1_000_000_000;
  // Callers' continuations run here, so that one that blocks does not stop the connection. Given
  // the pool itself, CompletableFuture would start a thread for each task on a small machine.
  private static final Executor CALLERS = task -> ForkJoinPool.commonPool().execute(task);

  private final Effect effect;
  private final long deadline;
  private final LongFunction<CompletableFuture<T>> tryOnce;
  private final CompletableFuture<T> outcome = new CompletableFuture<>();
  private long bound = FIRST_PAUSE_NANOS;
  private boolean inDoubt;

  /** The last answer that had a batch's results, with what the earlier ones add. */
  private StreamAnswer batch;

  /**
   * {@code tryOnce} is given the nanoseconds that are left, and fails only with a TallyException.
   */
  Retries(Effect effect, Duration timeout, LongFunction<CompletableFuture<T>> tryOnce) {
    this.effect = effect;
    this.deadline = System.nanoTime() + timeout.toNanos();
    this.tryOnce = tryOnce;
  }

  CompletableFuture<T> run() {
    tryOnce.apply(deadline - System.nanoTime()).whenCompleteAsync(this::onResult, CALLERS);
    return outcome;
  }

  private void onResult(T answer, Throwable failure) {
    // The ledger does not remember this decline, so an earlier try may yet find the hold.
    if (inDoubt
        && answer instanceof StreamAnswer it
        && (it.getReceipt().getReason() + it.getHoldReceipt().getReason()).equals("unknown_hold")) {
      String detail = "there is no such hold yet, but an earlier try is in doubt";
      failure = new TallyException(Code.OUTCOME_UNKNOWN, detail);
    }
    var error = (TallyException) failure;
    boolean mayPass = false;
    if (error != null) {
      inDoubt |= effect == Effect.WRITE && error.code() == Code.OUTCOME_UNKNOWN;
      mayPass = error.isTransient();
    } else if (answer instanceof StreamAnswer it && it.hasResults()) {
      noteBatch(it);
      mayPass = Messages.isCutShort(batch);
    }
    long pause = ThreadLocalRandom.current().nextLong(bound);
    bound = Math.min(2 * bound, LAST_PAUSE_NANOS);
    if (mayPass && pause < deadline - System.nanoTime()) {
      CompletableFuture.delayedExecutor(pause, NANOSECONDS, CALLERS).execute(this::run);
    } else {
      conclude(answer, error);
    }
  }

  /** A refusal undoes neither an item's earlier receipt nor the doubt about it. */
  private void noteBatch(StreamAnswer answer) {
    var items = answer.getResults().toBuilder();
    int known = batch == null ? 0 : batch.getResults().getResultsCount();
    for (int place = 0; place < Math.min(known, items.getResultsCount()); place++) {
      var earlier = batch.getResults().getResults(place);
      boolean mayHaveHappened =
          earlier.hasReceipt() || earlier.getProblem().getCode().equals("outcome_unknown");
      if (mayHaveHappened && isRefused(items.getResults(place))) items.setResults(place, earlier);
    }
    batch = answer.toBuilder().setResults(items).build();
  }

  /**
   * Once any try may have taken effect, no later refusal can say that nothing happened. The
   * exception is a conflict, which shows that another write has the id.
   */
  @SuppressWarnings("unchecked") // There is a batch only if T is StreamAnswer.
  private void conclude(T answer, TallyException error) {
    if (batch != null) {
      var last = batch.toBuilder();
      for (var item : last.getResultsBuilder().getResultsBuilderList()) {
        if (inDoubt && isRefused(item)) {
          item.getProblemBuilder().setCode("outcome_unknown").clearField();
        }
      }
      outcome.complete((T) last.build());
    } else if (error == null) {
      outcome.complete(answer);
    } else if (inDoubt && error.code() != Code.ID_CONFLICT) {
      outcome.completeExceptionally(new TallyException(Code.OUTCOME_UNKNOWN, error.detail()));
    } else {
      outcome.completeExceptionally(Connection.withoutDoubt(error));
    }
  }

  /** Whether an item has a problem that speaks only for its own try. */
  private static boolean isRefused(TransferResultOrBuilder item) {
    return item.hasProblem() && !item.getProblem().getCode().equals("id_conflict");
  }
}
