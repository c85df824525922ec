import { setTimeout as sleep } from "node:timers/promises";
import { TallyError } from "./errors.js";

// A pause is random up to a bound, which doubles from the first to the last ("full jitter").
const FIRST_PAUSE_MS = 10;
const LAST_PAUSE_MS = 1000;

/**
 * Tries until there is an answer that another try would not change, or the time is up. This is the
 * one place that decides what a failure says about a write.
 */
export async function withRetries<T>(
  effect: "read" | "write",
  timeoutMs: number,
  tryOnce: (msLeft: number) => Promise<T | TallyError>,
  isUnrecorded: (answer: T) => boolean = () => false,
): Promise<T> {
  const deadline = performance.now() + timeoutMs;
  let inDoubt = false;
  for (let bound = FIRST_PAUSE_MS, msLeft = timeoutMs; ; bound = Math.min(2 * bound, LAST_PAUSE_MS)) {
    let result: T | TallyError = await tryOnce(msLeft);
    if (!(result instanceof TallyError)) {
      if (!(inDoubt && isUnrecorded(result))) return result;
      // The ledger does not remember `unknown_hold`, so an earlier try may yet find the hold.
      result = new TallyError("outcome_unknown", "there is no such hold yet, but an earlier try is in doubt");
    }
    inDoubt ||= result.code === "outcome_unknown";

    const pause = Math.random() * bound;
    msLeft = Math.floor(deadline - performance.now() - pause);
    if (result.isTransient && msLeft > 0) {
      await sleep(pause);
      continue;
    }
    // Once any try may have taken effect, no later refusal can say that nothing happened. The exception
    // is a conflict, which shows that another write has the id.
    if (effect === "write" && inDoubt && result.code !== "id_conflict") {
      throw new TallyError("outcome_unknown", result.detail);
    }
    const code = result.code === "outcome_unknown" ? "unavailable" : result.code;
    throw new TallyError(code, result.detail, result.field);
  }
}
