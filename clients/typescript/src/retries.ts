import { setTimeout as sleep } from "node:timers/promises";
import { TallyError } from "./errors.js";
import type { TransferResult } from "./generated/tallydb/v1/ledger.js";
import type { StreamAnswer } from "./generated/tallydb/v1/stream.js";
import { isCutShort } from "./messages.js";

// A pause is random up to a bound, which doubles from the first to the last ("full jitter").
const FIRST_PAUSE_MS = 10;
const LAST_PAUSE_MS = 1000;

/** Tries until there is an answer that another try would not change, or the time is up. */
export async function withRetries<T extends StreamAnswer | Buffer>(
  effect: "read" | "write",
  timeoutMs: number,
  tryOnce: (msLeft: number) => Promise<T | TallyError>,
): Promise<T> {
  const deadline = performance.now() + timeoutMs;
  const tries = new Tries(effect);
  for (let bound = FIRST_PAUSE_MS, msLeft = timeoutMs; ; bound = Math.min(2 * bound, LAST_PAUSE_MS)) {
    const mayPass = tries.note(await tryOnce(msLeft));
    const pause = Math.random() * bound;
    msLeft = Math.floor(deadline - performance.now() - pause);
    if (!mayPass || msLeft <= 0) return tries.conclude() as T;
    await sleep(pause);
  }
}

/** The history of one call's tries. This is the one place that knows whether the call is in doubt. */
class Tries {
  private inDoubt = false;
  /** The last answer. That of a batch has what the earlier ones add. */
  private answer?: StreamAnswer | Buffer;
  private items: TransferResult[] = [];
  /** The last error of a whole try. */
  private error?: TallyError;

  constructor(private readonly effect: "read" | "write") {}

  /** Takes a try's answer or error, and says whether another try might do better. */
  note(result: StreamAnswer | Buffer | TallyError): boolean {
    if (result instanceof TallyError) {
      this.error = result;
      this.inDoubt ||= this.effect === "write" && result.code === "outcome_unknown";
      return result.isTransient;
    }
    if (Buffer.isBuffer(result)) {
      this.answer = result;
      return false;
    }
    // The ledger does not remember `unknown_hold`, so an earlier try may yet find the hold.
    if (this.inDoubt && (result.receipt ?? result.holdReceipt)?.reason === "unknown_hold") {
      const detail = "there is no such hold yet, but an earlier try is in doubt";
      return this.note(new TallyError("outcome_unknown", detail));
    }
    // A refusal undoes neither an item's earlier receipt nor the doubt about it.
    const items = result.results?.results ?? [];
    this.items.slice(0, items.length).forEach((earlier, place) => {
      const mayHaveHappened = earlier.receipt || earlier.problem?.code === "outcome_unknown";
      if (mayHaveHappened && isRefused(items[place])) items[place] = earlier;
    });
    this.answer = result;
    this.items = items;
    return isCutShort(result);
  }

  /**
   * Gives the call's answer, or throws its error. Once any try may have taken effect, no later refusal can
   * say that nothing happened. The exception is a conflict, which shows that another write has the id.
   */
  conclude(): StreamAnswer | Buffer {
    for (const item of this.inDoubt ? this.items.filter(isRefused) : []) {
      item.problem = { ...item.problem!, code: "outcome_unknown", field: undefined };
    }
    if (this.answer) return this.answer;
    const { code, detail, field } = this.error!;
    if (this.inDoubt && code !== "id_conflict") throw new TallyError("outcome_unknown", detail);
    throw new TallyError(code === "outcome_unknown" ? "unavailable" : code, detail, field);
  }
}

/** Whether an item has a problem that speaks only for its own try. */
function isRefused({ problem }: TransferResult): boolean {
  return problem !== undefined && problem.code !== "id_conflict";
}
