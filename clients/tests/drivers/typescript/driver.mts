// Runs the scenarios' calls through the TypeScript library. ../../README.md describes a driver.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, type Moment, newId, TallyError, type Transfer } from "tallydb";

let client: Client;

function moment(value: bigint | string | undefined): Moment | undefined {
  return typeof value === "string" ? new Date(value) : value;
}

function transfer(value: any): Transfer {
  return { ...value, effectiveAt: moment(value.effectiveAt) };
}

async function run(r: any): Promise<unknown> {
  const options = { timeoutMs: Number(r.timeoutMs) };
  const [at, after, through] = [r.at, r.after, r.through].map(moment);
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
      return client.openAccount(
        { id: r.account, currency: r.currency, allowNegative: r.allowNegative },
        options,
      );
    case "account":
      return client.account(r.account, { ...options, at });
    case "balances":
      return client.balances(r.accounts, { ...options, at });
    case "statement":
      const entries = [];
      const query = { ...options, after, through, oldestFirst: r.oldestFirst, details: r.details };
      for await (const entry of client.statement(r.account, query)) entries.push(entry);
      return entries;
    case "changes":
      const changes = [];
      const span = { firstAccount: r.firstAccount, lastAccount: r.lastAccount };
      for await (const page of client.changes({ ...options, ...span, after })) {
        changes.push(...page.changes);
        if (page.changes.some((change) => change.id === r.untilId)) return { changes, through: page.through };
      }
      throw new Error("the feed has ended");
    case "audit":
      return client.audit({ ...options, at });
    case "transfer":
      return client.transfer(transfer(r.transfer), options);
    case "transferMany":
      return Promise.all(
        r.transfers.map((it: any) => client.transfer(transfer(it), options).catch((error) => error)),
      );
    case "transferAtomically":
      return client.transferAtomically(r.transfers.map(transfer), options);
    case "findTransferByReference":
      return client.findTransferByReference(r.reference, options);
    case "findHoldByReference":
      return client.findHoldByReference(r.reference, options);
    case "findTransfer":
      return client.findTransfer(r.payer, r.id, options);
    case "placeHold":
      return client.placeHold(transfer(r.transfer), Number(r.lifetimeMs), options);
    case "captureHold":
      return client.captureHold(r.payer, r.hold, { ...options, id: r.id, legs: r.legs, final: r.final });
    case "voidHold":
      return client.voidHold(r.payer, r.hold, options);
    case "findHold":
      return client.findHold(r.payer, r.hold, options);
    case "holds":
      const holds = [];
      for await (const hold of client.holds(r.account, options)) holds.push(hold);
      return holds;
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
