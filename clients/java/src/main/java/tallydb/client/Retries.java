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

/**
 * Tries until there is an answer that another try would not change, or the time is up. This is the
 * one place that decides what a failure says about a write.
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
    if (failure == null) {
      outcome.complete(answer);
      return;
    }
    var error = (TallyException) failure;
    inDoubt |= error.code() == Code.OUTCOME_UNKNOWN;
    long pause = ThreadLocalRandom.current().nextLong(bound);
    bound = Math.min(2 * bound, LAST_PAUSE_NANOS);
    if (error.isTransient() && pause < deadline - System.nanoTime()) {
      CompletableFuture.delayedExecutor(pause, NANOSECONDS, CALLERS).execute(this::run);
    } else {
      outcome.completeExceptionally(conclude(error));
    }
  }

  private TallyException conclude(TallyException last) {
    // Once any try may have taken effect, no later refusal can say that nothing happened. The
    // exception is a conflict, which shows that another write has the id.
    if (effect == Effect.WRITE && inDoubt && last.code() != Code.ID_CONFLICT) {
      return new TallyException(Code.OUTCOME_UNKNOWN, last.detail());
    }
    return Connection.withoutDoubt(last);
  }
}
