// Runs the scenarios' calls through the TypeScript library. ../../README.md describes a driver.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, type Moment, newId, TallyError, type Transfer } from "tallydb";

let client: Client;

function moment(value: bigint | string | undefined): Moment | undefined {
  return typeof value === "string" ? new Date(value) : value;
}

function transfer(value: any): Transfer {
  const { effectiveDay, ...fields } = value;
  return { ...fields, effectiveAt: effectiveDay ?? moment(value.effectiveAt) };
}

async function collect<T>(items: AsyncIterable<T>): Promise<T[]> {
  const all = [];
  for await (const item of items) all.push(item);
  return all;
}

async function run(r: any): Promise<unknown> {
  const options = { timeoutMs: Number(r.timeoutMs) };
  const [at, after, through] = [r.at, r.after, r.through].map(moment);
  const { currency, allowNegative, creditLimit, metadata, day: effectiveThrough } = r;
  const account = { id: r.account, currency, allowNegative, creditLimit, metadata };
  switch (r.call) {
    case "connect":
      const ca = r.ca ? readFileSync(r.ca) : undefined;
      client = new Client({
        addresses: r.addresses,
        tls: r.tls,
        ca,
        token: r.token,
        history: r.history,
        silenceTimeoutMs: Number(r.silenceTimeoutMs),
      });
      return;
    case "close":
      return client.close();
    case "history":
      return client.history;
    case "address":
      return client.address;
    case "newId":
      return newId();
    case "openAccount":
      return client.openAccount(account, options);
    case "openNamedAccount":
      return client.openNamedAccount({ ...account, name: r.name }, options);
    case "account":
      return client.account(r.account, { ...options, at, effectiveThrough, details: r.details });
    case "findAccount":
      return client.findAccount(r.name, { ...options, at });
    case "accounts":
      return collect(client.accounts(r.prefix, options));
    case "freezeAccount":
      return client.freezeAccount(r.account, r.id, options);
    case "unfreezeAccount":
      return client.unfreezeAccount(r.account, r.id, options);
    case "closeAccount":
      return client.closeAccount(r.account, r.id, { ...options, sweepTo: r.sweepTo });
    case "setCreditLimit":
      return client.setCreditLimit(r.account, r.id, creditLimit, options);
    case "setLimits":
      return client.setLimits(r.account, r.id, r.limits, options);
    case "setMetadata":
      return client.setMetadata(r.account, r.id, metadata ?? null, options);
    case "closePeriod":
      return client.closePeriod(r.id, r.day, options);
    case "balances":
      const maxStalenessMs = r.stalenessMs && Number(r.stalenessMs);
      return client.balances(r.accounts, { ...options, at, effectiveThrough, maxStalenessMs });
    case "statement":
    case "statementPages":
      const query = { ...options, after, through, oldestFirst: r.oldestFirst, details: r.details };
      const days = { effectiveAfter: r.afterDay, effectiveThrough };
      return collect<unknown>(client[r.call as "statement" | "statementPages"](r.account, { ...query, ...days }));
    case "changes":
      const changes = [];
      const span = { firstAccount: r.firstAccount, lastAccount: r.lastAccount };
      for await (const page of client.changes({ ...options, ...span, cursor: r.cursor, since: moment(r.since) })) {
        changes.push(...page.changes);
        if (page.changes.some((change) => change.id === r.untilId)) return { ...page, changes };
      }
      throw new Error("the feed has ended");
    case "audit": {
      const groupByDepth = r.depth === undefined ? undefined : Number(r.depth);
      return client.audit({ ...options, at, prefix: r.prefix, effectiveThrough, digest: r.digest, groupByDepth });
    }
    case "transfer":
      return client.transfer(transfer(r.transfer), options);
    case "transferMany":
      return Promise.all(
        r.transfers.map((it: any) => client.transfer(transfer(it), options).catch((error) => error)),
      );
    case "transferAtomically":
      return client.transferAtomically(r.transfers.map(transfer), options);
    case "transferInOrder":
      return client.transferInOrder(r.transfers.map(transfer), options);
    case "taggedTransfers":
      return collect(client.taggedTransfers(r.label, options));
    case "taggedHolds":
      return collect(client.taggedHolds(r.label, options));
    case "findTransferByReference":
      return client.findTransferByReference(r.reference, options);
    case "findHoldByReference":
      return client.findHoldByReference(r.reference, options);
    case "findTransfer":
      return client.findTransfer(r.payer, r.id, options);
    case "placeHold":
      return client.placeHold(transfer(r.transfer), Number(r.lifetimeMs), options);
    case "adjustHold":
      const lifetimeMs = r.lifetimeMs && Number(r.lifetimeMs);
      return client.adjustHold(r.payer, r.hold, r.id, { ...options, legs: r.legs, lifetimeMs });
    case "captureHold":
      const { id, legs, final, over, force, effectiveAt } = transfer(r) as any;
      const capture = { id, legs, final, over, force, metadata, effectiveAt };
      return client.captureHold(r.payer, r.hold, { ...options, ...capture });
    case "voidHold":
      return client.voidHold(r.payer, r.hold, options);
    case "findHold":
      return client.findHold(r.payer, r.hold, options);
    case "holds":
      return collect(client.holds(r.account, options));
    case "keepPaying":
      return keepPaying(r.pairs, Number(r.seconds));
  }
  throw new Error(`no such call: ${r.call}`);
}

async function keepPaying(pairs: [bigint, bigint][], seconds: number): Promise<number> {
  const end = performance.now() + 1000 * seconds;
  let count = 0;
  const payers = pairs.map(async ([from, to]) => {
    const legs = [
      { account: from, amount: -1n },
      { account: to, amount: 1n },
    ];
    for (; performance.now() < end; count++) await client.transfer({ id: newId(), legs });
  });
  await Promise.all(payers);
  return count;
}

// JSON.parse would round large integers, so they travel as {"bigint": "123"} inside this program.
function parse(line: string): any {
  const wrapped = line.replace(/"(?:[^"\\]+|\\.)*"|(-?\d+)/g, (token, digits) =>
    digits ? `{"bigint":"${digits}"}` : token,
  );
  return JSON.parse(wrapped, (_, value) => (value?.bigint ? BigInt(value.bigint) : value));
}

function print(answer: object): void {
  const wrapped = JSON.stringify(answer, (_, value) => {
    if (typeof value === "bigint") return { bigint: String(value) };
    return value instanceof Map ? Object.fromEntries(value) : value;
  });
  console.log(wrapped.replace(/\{"bigint":"(-?\d+)"\}/g, "$1"));
}

for await (const line of createInterface({ input: process.stdin })) {
  const request = parse(line);
  run(request).then(
    (result) => print({ tag: request.tag, result }),
    (error) => {
      if (!(error instanceof TallyError)) throw error;
      print({ tag: request.tag, error });
    },
  );
}
