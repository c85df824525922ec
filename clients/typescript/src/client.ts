import { v7 as uuidV7 } from "uuid";
import { count, flag, iterable, list, only, optional, text, timeout } from "./checks.js";
import { Connection } from "./connection.js";
import { olderNode, TallyError } from "./errors.js";
import { ChangePage, ListChangesRequest } from "./generated/tallydb/v1/changes.js";
import * as pb from "./generated/tallydb/v1/ledger.js";
import { type StreamAnswer, type StreamRequest, StreamRequests } from "./generated/tallydb/v1/stream.js";
import {
  ACCOUNT_FIELDS,
  encode,
  fromAccount,
  fromChange,
  fromEntry,
  fromHoldReceipt,
  fromReceipt,
  fromRecordedHold,
  fromRecordedTransfer,
  fromResult,
  timestamped,
  toDateFields,
  toHold,
  toLifetime,
  toLimits,
  toNewAccount,
  toOptionalLegs,
  toTimestamp,
  toTransfer,
} from "./messages.js";
import { withRetries } from "./retries.js";
import type * as types from "./types.js";

/** A request must fit in a stream's message of 1 MiB, even behind a batch that is nearly full. */
const MAX_REQUEST_BYTES = 768 << 10;
/** A larger batch goes as a unary call, whose body has at most 16 MiB with gRPC's prefix. */
const MAX_UNARY_BYTES = (16 << 20) - 5;
/** How long a poll of the feed waits for a change. */
const POLL_MS = 1000;
/** A list's first page is small, since it is often all that is read. The others are as large as can be. */
const LATER_PAGE = 1000;

/** The cursor of a page that is not the last. Without it, a reader would start again for ever. */
function given(cursor?: string): string {
  if (cursor) return cursor;
  throw olderNode("gave no cursor to go on from", "cursor");
}

/** Gives a check for each page of one list. An older node drops the cursor, and begins again. */
function refuseRepeats(): <T extends { payer: bigint; id: string }>(page: T[]) => T[] {
  let earlier = new Set<string>();
  return (page) => {
    const keys = page.map((it) => `${it.payer}/${it.id}`);
    if (keys.some((key) => earlier.has(key))) throw olderNode("has begun the list again", "cursor");
    earlier = new Set(keys);
    return page;
  };
}

/** Makes a time-ordered id (UUID version 7). Store it first, to send the write again after a crash. */
export function newId(): string {
  return uuidV7();
}

function dayOf(options: types.DatedOptions | undefined): string | undefined {
  return optional(text, options?.effectiveThrough, "effectiveThrough");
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
    const openAccount = toNewAccount(only(ACCOUNT_FIELDS, account, "account"));
    if (openAccount.id === undefined) throw new TallyError("invalid", "id: is required", "id");
    await this.#ask("write", { openAccount }, options);
  }

  /** The same for an account with a name. Gives its number. */
  async openNamedAccount(account: types.NewNamedAccount, options?: types.CallOptions): Promise<bigint> {
    const { name } = only([...ACCOUNT_FIELDS, "name"], account, "account");
    const openAccount = { ...toNewAccount(account), name: text(name, "name") };
    return (await this.#ask("write", { openAccount }, options)).opened!.id;
  }

  /** Reads an account, or fails with `not_found` if it did not exist at that moment. */
  async account(id: bigint, options?: types.AccountOptions): Promise<types.Account> {
    const getAccount = {
      id,
      at: toTimestamp(options?.at),
      effectiveThrough: dayOf(options),
      details: optional(flag, options?.details, "details"),
    };
    const answer = await this.#ask("read", { getAccount }, options, ["at", "effectiveThrough", "details"]);
    return fromAccount(answer.account!);
  }

  /** Reads the account that has this name. */
  async findAccount(name: string, options?: types.ReadOptions): Promise<types.Account> {
    const findAccount = { name: text(name, "name"), at: toTimestamp(options?.at) };
    return fromAccount((await this.#ask("read", { findAccount }, options, ["at"])).account!);
  }

  /** Goes through the accounts whose names begin with this prefix, in order of name. */
  async *accounts(prefix: string, options?: types.CallOptions): AsyncGenerator<types.Account, void> {
    const listAccounts: pb.ListAccountsRequest = { prefix: text(prefix, "prefix") };
    do {
      const page = (await this.#ask("read", { listAccounts }, options)).accounts!;
      yield* page.accounts.map(fromAccount);
      listAccounts.cursor = page.next;
      listAccounts.limit = LATER_PAGE;
    } while (listAccounts.cursor !== undefined);
  }

  /** Has the account decline transfers. Like each change below, it happens once for its `id`. */
  async freezeAccount(account: bigint, id: string, options?: types.CallOptions): Promise<types.Receipt> {
    const freezeAccount = { account, id: text(id, "id") };
    return fromReceipt((await this.#ask("write", { freezeAccount }, options)).receipt);
  }

  /** Ends a freeze. That takes a role as high as any that set or repeated it. */
  async unfreezeAccount(account: bigint, id: string, options?: types.CallOptions): Promise<types.Receipt> {
    const unfreezeAccount = { account, id: text(id, "id") };
    return fromReceipt((await this.#ask("write", { unfreezeAccount }, options)).receipt);
  }

  /** Closes an account for good. */
  async closeAccount(account: bigint, id: string, options?: types.CloseOptions): Promise<types.Receipt> {
    const closeAccount = { account, id: text(id, "id"), sweepTo: options?.sweepTo ?? undefined };
    return fromReceipt((await this.#ask("write", { closeAccount }, options, ["sweepTo"])).receipt);
  }

  /** Sets how far below zero the account may go. */
  async setCreditLimit(
    account: bigint,
    id: string,
    creditLimit: bigint,
    options?: types.CallOptions,
  ): Promise<types.Receipt> {
    const setCreditLimit = { account, id: text(id, "id"), creditLimit };
    return fromReceipt((await this.#ask("write", { setCreditLimit }, options)).receipt);
  }

  /** Replaces the account's limits. Loosening one takes a role as high as any that set or repeated it. */
  async setLimits(
    account: bigint,
    id: string,
    limits: types.Limits,
    options?: types.CallOptions,
  ): Promise<types.Receipt> {
    const setLimits = { account, id: text(id, "id"), ...toLimits(limits) };
    return fromReceipt((await this.#ask("write", { setLimits }, options)).receipt);
  }

  /** Replaces the account's metadata, or with null clears it. */
  async setMetadata(
    account: bigint,
    id: string,
    metadata: string | null,
    options?: types.CallOptions,
  ): Promise<types.Receipt> {
    const setMetadata = {
      account,
      id: text(id, "id"),
      metadata: metadata === null ? undefined : text(metadata, "metadata"),
    };
    return fromReceipt((await this.#ask("write", { setMetadata }, options)).receipt);
  }

  /** Reads up to 65,536 balances at one moment. */
  async balances(ids: Iterable<bigint>, options?: types.BalancesOptions): Promise<types.Snapshot> {
    const staleness = optional(count, options?.maxStalenessMs, "maxStalenessMs");
    const getBalances = {
      accounts: [...iterable(ids, "ids")],
      at: toTimestamp(options?.at),
      effectiveThrough: dayOf(options),
      maxStalenessMs: staleness === undefined ? undefined : BigInt(staleness),
    };
    const names = ["at", "effectiveThrough", "maxStalenessMs"] as const;
    const snapshot = (await this.#ask("read", { getBalances }, options, names)).balances!;
    const balances = new Map<bigint, bigint>();
    for (const { account, balance } of snapshot.balances) {
      if (balance !== undefined) balances.set(account, balance);
    }
    return { ...timestamped(snapshot.timestamp), balances };
  }

  /** Goes through an account's entries, and fetches pages as it needs them. */
  async *statement(account: bigint, options?: types.StatementOptions): AsyncGenerator<types.Entry, void> {
    for await (const page of this.statementPages(account, options)) yield* page.entries;
  }

  /** The same, a page at a time. There is at least one, and each has the whole period's balances. */
  async *statementPages(
    account: bigint,
    options?: types.StatementOptions,
  ): AsyncGenerator<types.StatementPage, void> {
    const listEntries: pb.ListEntriesRequest = {
      account,
      after: toTimestamp(options?.after),
      through: toTimestamp(options?.through),
      order: optional(flag, options?.oldestFirst, "oldestFirst") ? "oldest" : "newest",
      details: optional(flag, options?.details, "details"),
      effectiveAfter: optional(text, options?.effectiveAfter, "effectiveAfter"),
      effectiveThrough: dayOf(options),
    };
    const names = [
      "after",
      "through",
      "oldestFirst",
      "details",
      "effectiveAfter",
      "effectiveThrough",
    ] as const;
    do {
      const page = (await this.#ask("read", { listEntries }, options, names)).statement!;
      if (!page.currency) throw olderNode("gave a statement without its balances", "currency");
      if (page.through !== undefined && listEntries.through! <= toTimestamp(new Date())!) {
        const detail = "the period has ended by this machine's clock, but not by the cluster's";
        throw new TallyError("clock_uncertain", detail);
      }
      const { opening, closing, currency } = page;
      yield { entries: page.entries.map(fromEntry), opening, closing, currency };
      listEntries.cursor = page.continues ? given(page.next) : undefined;
      listEntries.limit = LATER_PAGE;
    } while (listEntries.cursor !== undefined);
  }

  /** Follows the change feed for ever. If nothing changes, an empty page comes every second. */
  async *changes(options?: types.FeedOptions): AsyncGenerator<types.ChangePage, void> {
    if ((options as { after?: unknown })?.after !== undefined) {
      const step = "pass a stored timestamp once as `since`, and from then on each page's `cursor`";
      throw new TallyError("invalid", `after: is no longer taken; ${step}`, "after");
    }
    const timeoutMs = this.#timeoutOf(options, ["cursor", "since", "firstAccount", "lastAccount"]);
    const { firstAccount, lastAccount } = options ?? {};
    let [cursor, since] = [optional(text, options?.cursor, "cursor"), toTimestamp(options?.since)];
    for (;;) {
      const request = encode(ListChangesRequest, {
        cursor,
        since,
        waitMs: BigInt(Math.floor(Math.max(0, Math.min(POLL_MS, timeoutMs / 2)))),
        firstAccount: firstAccount ?? undefined,
        lastAccount: lastAccount ?? undefined,
      });
      const page = ChangePage.decode(await this.#call("Changes/ListChanges", request, POLL_MS, timeoutMs));
      [cursor, since] = [given(page.cursor), undefined];
      yield { changes: page.changes.map(fromChange), through: page.through, cursor };
    }
  }

  /** Sums every balance. It needs the role of an auditor or an admin. */
  async audit(options?: types.AuditOptions): Promise<types.Audit> {
    const timeoutMs = this.#timeoutOf(options, [
      "at",
      "prefix",
      "effectiveThrough",
      "digest",
      "groupByDepth",
    ]);
    const request = encode(pb.AuditRequest, {
      at: toTimestamp(options?.at),
      prefix: optional(text, options?.prefix, "prefix"),
      effectiveThrough: dayOf(options),
      digest: optional(flag, options?.digest, "digest"),
      groupByDepth: optional(count, options?.groupByDepth, "groupByDepth"),
    });
    const sums = pb.Audit.decode(await this.#call("Ledger/RunAudit", request, Infinity, timeoutMs));
    if (options?.groupByDepth != null && sums.accounts > 0 && sums.groups.length === 0) {
      throw olderNode("gave no groups", "group_by_depth");
    }
    const totalsOf = (it: pb.AuditGroup) =>
      new Map(Object.entries(it.totals).map(([currency, total]) => [currency, BigInt(total)]));
    const groups = sums.groups.map((group) => ({ ...group, totals: totalsOf(group) }));
    return { ...sums, ...timestamped(sums.timestamp), totals: totalsOf(sums), groups };
  }

  /** Has later transfers declined if they are dated up to this day. It is for a treasurer or an admin. */
  async closePeriod(id: string, through: string, options?: types.CallOptions): Promise<types.Receipt> {
    const closePeriod = { id: text(id, "id"), through: text(through, "through") };
    return fromReceipt((await this.#ask("write", { closePeriod }, options)).receipt);
  }

  /** Commits or declines a transfer, once however often it is sent. */
  async transfer(transfer: types.NewTransfer, options?: types.CallOptions): Promise<types.Receipt> {
    const answer = await this.#ask("write", { createTransfer: toTransfer(transfer) }, options);
    return fromReceipt(answer.receipt);
  }

  /** Commits all of up to 1,000 transfers or declines all. What one credits, a later one may spend. */
  async transferAtomically(
    transfers: readonly types.NewTransfer[],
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
   * Sends up to 1,000 transfers as if each had waited for the outcome of the one before. If the list has an
   * `outcome_unknown`, send all of them again.
   */
  async transferInOrder(
    transfers: readonly types.NewTransfer[],
    options?: types.CallOptions,
  ): Promise<(types.Receipt | TallyError)[]> {
    const createTransfers = {
      transfers: Array.from(list(transfers, "transfers"), toTransfer),
      mode: "ordered",
    };
    return (await this.#ask("write", { createTransfers }, options)).results!.results.map(fromResult);
  }

  /** Goes through the transfers that committed with this tag, newest first. */
  async *taggedTransfers(
    tag: string,
    options?: types.CallOptions,
  ): AsyncGenerator<types.RecordedTransfer, void> {
    const listTaggedTransfers: pb.ListTaggedRequest = { tag: text(tag, "tag") };
    const check = refuseRepeats();
    do {
      const page = (await this.#ask("read", { listTaggedTransfers }, options)).transfers!;
      yield* check(page.transfers).map(fromRecordedTransfer);
      listTaggedTransfers.cursor = page.continues ? given(page.next) : undefined;
      listTaggedTransfers.limit = LATER_PAGE;
    } while (listTaggedTransfers.cursor !== undefined);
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
    hold: types.NewTransfer,
    lifetimeMs: number,
    options?: types.CallOptions,
  ): Promise<types.Receipt> {
    return fromHoldReceipt(
      (await this.#ask("write", { placeHold: toHold(hold, lifetimeMs) }, options)).holdReceipt,
    );
  }

  /** Gives a hold new totals, or a new lifetime, or both. It happens once for its `id`. */
  async adjustHold(
    payer: bigint,
    hold: string,
    id: string,
    options: types.AdjustOptions,
  ): Promise<types.Receipt> {
    const lifetimeMs = options?.lifetimeMs ?? undefined;
    const adjustHold = {
      payer,
      id: text(hold, "hold"),
      adjustmentId: text(id, "id"),
      legs: toOptionalLegs(options?.legs),
      expiresInMs: lifetimeMs === undefined ? undefined : toLifetime(lifetimeMs),
    };
    return fromHoldReceipt(
      (await this.#ask("write", { adjustHold }, options, ["legs", "lifetimeMs"])).holdReceipt,
    );
  }

  /** Moves some or all of what a hold set aside. */
  async captureHold(payer: bigint, hold: string, options?: types.CaptureOptions): Promise<types.Receipt> {
    const captureHold = {
      payer,
      id: text(hold, "id"),
      captureId: optional(text, options?.id, "options.id"),
      legs: toOptionalLegs(options?.legs),
      final: optional(flag, options?.final, "final"),
      over: optional(flag, options?.over, "over"),
      force: optional(flag, options?.force, "force"),
      metadata: optional(text, options?.metadata, "metadata"),
      ...toDateFields(options?.effectiveAt),
    };
    const names = ["id", "legs", "final", "over", "force", "metadata", "effectiveAt"] as const;
    return fromReceipt((await this.#ask("write", { captureHold }, options, names)).receipt);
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
    const check = refuseRepeats();
    do {
      const page = (await this.#ask("read", { listHolds }, options)).holds!;
      yield* check(page.holds).map(fromRecordedHold);
      listHolds.cursor = page.continues ? given(page.next) : undefined;
      listHolds.limit = LATER_PAGE;
    } while (listHolds.cursor !== undefined);
  }

  /** Goes through the holds that were placed with this tag, newest first. */
  async *taggedHolds(tag: string, options?: types.CallOptions): AsyncGenerator<types.RecordedHold, void> {
    const listTaggedHolds: pb.ListTaggedRequest = { tag: text(tag, "tag") };
    const check = refuseRepeats();
    do {
      const page = (await this.#ask("read", { listTaggedHolds }, options)).holds!;
      yield* check(page.holds).map(fromRecordedHold);
      listTaggedHolds.cursor = page.continues ? given(page.next) : undefined;
      listTaggedHolds.limit = LATER_PAGE;
    } while (listTaggedHolds.cursor !== undefined);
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
    const batch = call.createTransfers;
    const encoded = encode(
      StreamRequests,
      { requests: [{ tag, ...call }] },
      batch ? Infinity : MAX_REQUEST_BYTES,
    );
    const timeoutMs = this.#timeoutOf(options, names);
    if (batch && encoded.length > MAX_REQUEST_BYTES) return this.#sendLargeBatch(batch, timeoutMs);
    const read = call.getAccount ?? call.getBalances;
    const readsPresent = read !== undefined && read.at === undefined && !call.getBalances?.maxStalenessMs;
    const needsCluster = effect === "write" || readsPresent;
    const tryOnce = (msLeft: number) => this.#connection.send(tag, encoded, needsCluster, msLeft);
    return withRetries(effect, timeoutMs, tryOnce);
  }

  #sendLargeBatch(batch: pb.CreateTransfersRequest, timeoutMs: number): Promise<StreamAnswer> {
    const method = "/tallydb.v1.Ledger/CreateTransfers";
    const encoded = encode(pb.CreateTransfersRequest, batch, MAX_UNARY_BYTES);
    const parse = (answer: Buffer): StreamAnswer => ({
      tag: 0n,
      results: pb.CreateTransfersResponse.decode(answer),
    });
    const tryOnce = (msLeft: number) =>
      this.#connection.write(method, encoded, parse, msLeft, timeoutMs - msLeft);
    return withRetries("write", timeoutMs, tryOnce);
  }

  /** Makes a unary call that changes nothing. `workMs` is how long a healthy node usually takes over it. */
  #call(method: string, encoded: Uint8Array, workMs: number, timeoutMs: number): Promise<Buffer> {
    const tryOnce = (msLeft: number) =>
      this.#connection.call(
        `/tallydb.v1.${method}`,
        encoded,
        (answer) => answer,
        msLeft,
        workMs,
        timeoutMs - msLeft,
      );
    return withRetries("read", timeoutMs, tryOnce);
  }
}
