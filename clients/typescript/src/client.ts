import { v7 as uuidV7 } from "uuid";
import { flag, iterable, list, only, optional, text, timeout } from "./checks.js";
import { Connection } from "./connection.js";
import { TallyError } from "./errors.js";
import { ChangePage, ListChangesRequest } from "./generated/tallydb/v1/changes.js";
import * as pb from "./generated/tallydb/v1/ledger.js";
import { type StreamAnswer, type StreamRequest, StreamRequests } from "./generated/tallydb/v1/stream.js";
import {
  encode,
  fromChange,
  fromEntry,
  fromHoldReceipt,
  fromReceipt,
  fromRecordedHold,
  fromRecordedTransfer,
  timestamped,
  toHold,
  toLegs,
  toTimestamp,
  toTransfer,
} from "./messages.js";
import { withRetries } from "./retries.js";
import type * as types from "./types.js";

/** A request must fit in a stream's message of 1 MiB, even behind a batch that is nearly full. */
const MAX_REQUEST_BYTES = 768 << 10;
/** How long a poll of the feed waits for a change. */
const POLL_MS = 1000;

/** Makes a time-ordered id (UUID version 7). Store it first, to send the write again after a crash. */
export function newId(): string {
  return uuidV7();
}

/**
 * A connection to a cluster. Make one for the process: it batches all requests that are under way.
 *
 * A request is retried, on another node if need be, until it has an answer or its time is up. A call
 * that fails rejects with a `TallyError`.
 */
export class Client {
  readonly #connection: Connection;
  readonly #timeoutMs: number;
  #lastTag = 0n;

  /** Returns at once, and connects in the background. It keeps the process alive until `close`. */
  constructor(config: types.Config) {
    only(["addresses", "tls", "ca", "token", "timeoutMs", "silenceTimeoutMs", "history"], config, "config");
    this.#timeoutMs = optional(timeout, config.timeoutMs, "timeoutMs") ?? 30_000;
    this.#connection = new Connection(config);
  }

  /** That of the node that the client is using. */
  get address(): string {
    return this.#connection.address;
  }

  /** The history of the books that the client keeps to, once a node has answered. */
  get history(): string | undefined {
    return this.#connection.history;
  }

  /** Ends the calls under way, and all later ones, with `closed` or `outcome_unknown`. */
  close(): void {
    this.#connection.close();
  }

  /** Opens an account. To find it open already, on the same terms, is no error. */
  async openAccount(account: types.NewAccount, options?: types.CallOptions): Promise<void> {
    const { id, currency, allowNegative } = only(["id", "currency", "allowNegative"], account, "account");
    const openAccount = {
      id,
      currency: optional(text, currency, "currency"),
      allowNegative: optional(flag, allowNegative, "allowNegative"),
    };
    await this.#ask("write", { openAccount }, options);
  }

  /** Reads an account, or fails with `not_found` if it did not exist at that moment. */
  async account(id: bigint, options?: types.ReadOptions): Promise<types.Account> {
    const answer = await this.#ask("read", { getAccount: { id, at: toTimestamp(options?.at) } }, options, [
      "at",
    ]);
    const { timestamp, state, ...rest } = answer.account!;
    return { ...rest, ...timestamped(timestamp), state: state as types.Account["state"] };
  }

  /** Reads up to 65,536 balances at one moment. */
  async balances(ids: Iterable<bigint>, options?: types.ReadOptions): Promise<types.Snapshot> {
    const getBalances = { accounts: [...iterable(ids, "ids")], at: toTimestamp(options?.at) };
    const snapshot = (await this.#ask("read", { getBalances }, options, ["at"])).balances!;
    const balances = new Map<bigint, bigint>();
    for (const { account, balance } of snapshot.balances) {
      if (balance !== undefined) balances.set(account, balance);
    }
    return { ...timestamped(snapshot.timestamp), balances };
  }

  /** Goes through an account's entries, and fetches pages as it needs them. */
  async *statement(account: bigint, options?: types.StatementOptions): AsyncGenerator<types.Entry, void> {
    const listEntries: pb.ListEntriesRequest = {
      account,
      after: toTimestamp(options?.after),
      through: toTimestamp(options?.through),
      order: optional(flag, options?.oldestFirst, "oldestFirst") ? "oldest" : "newest",
      details: optional(flag, options?.details, "details"),
    };
    const names = ["after", "through", "oldestFirst", "details"] as const;
    do {
      const page = (await this.#ask("read", { listEntries }, options, names)).statement!;
      if (page.through !== undefined && listEntries.through! <= toTimestamp(new Date())!) {
        const detail = "the period has ended by this machine's clock, but not by the cluster's";
        throw new TallyError("clock_uncertain", detail);
      }
      yield* page.entries.map(fromEntry);
      listEntries.cursor = page.next;
    } while (listEntries.cursor !== undefined);
  }

  /** Follows the change feed for ever. If nothing changes, an empty page comes every second. */
  async *changes(options?: types.FeedOptions): AsyncGenerator<types.ChangePage, void> {
    const timeoutMs = this.#timeoutOf(options, ["after", "firstAccount", "lastAccount"]);
    const { firstAccount, lastAccount } = options ?? {};
    for (let after = toTimestamp(options?.after); ;) {
      const request = encode(ListChangesRequest, {
        after,
        waitMs: BigInt(POLL_MS),
        firstAccount: firstAccount ?? undefined,
        lastAccount: lastAccount ?? undefined,
      });
      const page = ChangePage.decode(await this.#call("Changes/ListChanges", request, POLL_MS, timeoutMs));
      yield { changes: page.changes.map(fromChange), through: page.through };
      after = page.through;
    }
  }

  /** Sums every balance. It needs the role of an auditor or an admin. */
  async audit(options?: types.ReadOptions): Promise<types.Audit> {
    const timeoutMs = this.#timeoutOf(options, ["at"]);
    const request = encode(pb.AuditRequest, { at: toTimestamp(options?.at) });
    const sums = pb.Audit.decode(await this.#call("Ledger/RunAudit", request, Infinity, timeoutMs));
    const totals = new Map(Object.entries(sums.totals).map(([currency, total]) => [currency, BigInt(total)]));
    return { ...sums, ...timestamped(sums.timestamp), totals };
  }

  /** Commits or declines a transfer, once however often it is sent. */
  async transfer(transfer: types.Transfer, options?: types.CallOptions): Promise<types.Receipt> {
    const answer = await this.#ask("write", { createTransfer: toTransfer(transfer) }, options);
    return fromReceipt(answer.receipt);
  }

  /** Commits all of up to 1,000 transfers or declines all. What one credits, a later one may spend. */
  async transferAtomically(
    transfers: readonly types.Transfer[],
    options?: types.CallOptions,
  ): Promise<types.Receipt[]> {
    const createTransfers = {
      transfers: Array.from(list(transfers, "transfers"), toTransfer),
      mode: "atomic",
    };
    const answer = await this.#ask("write", { createTransfers }, options);
    return answer.results!.results.map((result) => fromReceipt(result.receipt));
  }

  /**
   * Looks a transfer up under any account that it debits. `not_found` says that it has no outcome yet, not
   * that it never will.
   */
  async findTransfer(
    payer: bigint,
    id: string,
    options?: types.CallOptions,
  ): Promise<types.RecordedTransfer> {
    return fromRecordedTransfer(
      (await this.#ask("read", { getTransfer: { payer, id: text(id, "id") } }, options)).transfer!,
    );
  }

  /** Finds the transfer that committed with this reference. */
  async findTransferByReference(
    reference: string,
    options?: types.CallOptions,
  ): Promise<types.RecordedTransfer> {
    return fromRecordedTransfer(
      (await this.#ask("read", { findTransfer: { reference: text(reference, "reference") } }, options))
        .transfer!,
    );
  }

  /**
   * Sets a transfer's debits aside until it is captured or voided, or its lifetime is over. Placing a hold
   * again does not extend it: the receipt's `expiresAt` stays as it was.
   */
  async placeHold(
    hold: types.Transfer,
    lifetimeMs: number,
    options?: types.CallOptions,
  ): Promise<types.Receipt> {
    return fromHoldReceipt(
      (await this.#ask("write", { placeHold: toHold(hold, lifetimeMs) }, options)).holdReceipt,
    );
  }

  /** Moves some or all of what a hold set aside. */
  async captureHold(payer: bigint, hold: string, options?: types.CaptureOptions): Promise<types.Receipt> {
    const captureHold = {
      payer,
      id: text(hold, "id"),
      captureId: optional(text, options?.id, "options.id"),
      legs: toLegs(options?.legs ?? []),
      final: optional(flag, options?.final, "final"),
    };
    return fromReceipt((await this.#ask("write", { captureHold }, options, ["id", "legs", "final"])).receipt);
  }

  /** Gives back what is left of a hold. */
  async voidHold(payer: bigint, hold: string, options?: types.CallOptions): Promise<types.Receipt> {
    return fromReceipt(
      (await this.#ask("write", { voidHold: { payer, id: text(hold, "id") } }, options)).receipt,
    );
  }

  /** Looks a hold up under any account that it debits. */
  async findHold(payer: bigint, hold: string, options?: types.CallOptions): Promise<types.RecordedHold> {
    return fromRecordedHold(
      (await this.#ask("read", { getHold: { payer, id: text(hold, "id") } }, options)).hold!,
    );
  }

  /** Finds the hold that was placed with this reference. */
  async findHoldByReference(reference: string, options?: types.CallOptions): Promise<types.RecordedHold> {
    return fromRecordedHold(
      (await this.#ask("read", { findHold: { reference: text(reference, "reference") } }, options)).hold!,
    );
  }

  /** Goes through the holds that are in force against an account, newest first. */
  async *holds(account: bigint, options?: types.CallOptions): AsyncGenerator<types.RecordedHold, void> {
    const listHolds: pb.ListHoldsRequest = { account };
    do {
      const page = (await this.#ask("read", { listHolds }, options)).holds!;
      yield* page.holds.map(fromRecordedHold);
      listHolds.cursor = page.next;
    } while (listHolds.cursor !== undefined);
  }

  /** Every call comes here before it sends anything, so this also refuses all but its `names` of options. */
  #timeoutOf<T extends types.CallOptions>(options: T | undefined, names: readonly (keyof T)[]): number {
    const { timeoutMs } = only([...names, "timeoutMs"], options ?? ({} as T), "options");
    return optional(timeout, timeoutMs, "timeoutMs") ?? this.#timeoutMs;
  }

  /** Sends a request on the stream. */
  #ask<T extends types.CallOptions>(
    effect: "read" | "write",
    call: Omit<StreamRequest, "tag">,
    options: T | undefined,
    names: readonly (keyof T)[] = [],
  ): Promise<StreamAnswer> {
    const tag = ++this.#lastTag;
    const encoded = encode(StreamRequests, { requests: [{ tag, ...call }] }, MAX_REQUEST_BYTES);
    const tryOnce = (msLeft: number) => this.#connection.send(tag, encoded, msLeft);
    const isUnrecorded = (answer: StreamAnswer) => answer.receipt?.reason === "unknown_hold";
    return withRetries(effect, this.#timeoutOf(options, names), tryOnce, isUnrecorded);
  }

  /** Makes a unary call that changes nothing. `workMs` is how long a healthy node usually takes over it. */
  #call(method: string, encoded: Uint8Array, workMs: number, timeoutMs: number): Promise<Buffer> {
    const tryOnce = (msLeft: number) =>
      this.#connection.call(`/tallydb.v1.${method}`, encoded, msLeft, workMs, timeoutMs - msLeft);
    return withRetries("read", timeoutMs, tryOnce);
  }
}
