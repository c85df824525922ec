// What only JavaScript can get wrong, and needs no cluster. The shared scenarios are in ../tests.

const assert = require("node:assert");
const { test } = require("node:test");
const grpc = require("@grpc/grpc-js");
const { Client } = require("./dist");
const { StreamAnswers, StreamRequests } = require("./dist/generated/tallydb/v1/stream");

function connectToNobody(t, config) {
  const client = new Client({ addresses: ["127.0.0.1:1"], timeoutMs: 50, ...config });
  t.after(() => client.close());
  return client;
}

const legs = [
  { account: 1n, amount: -5n },
  { account: 2n, amount: 5n },
];

test("a value of the wrong type is invalid before anything is sent", async (t) => {
  const client = connectToNobody(t);
  for (const call of [
    () => client.transfer({ id: undefined, legs }),
    () => client.transfer({ id: 7, legs }),
    () => client.transfer({ id: "half \ud83d", legs }),
    () => client.transfer({ id: "a", legs, metadata: { order: 7 } }),
    () => client.transfer({ id: "a", legs, reference: 7 }),
    () => client.transfer({ id: "a", legs, reverses: { payer: 1n } }),
    () => client.transfer({ id: "a", legs: [{ ...legs[0], currency: 840 }] }),
    () => client.transfer({ id: "a", legs }, { timeoutMs: NaN }),
    () => client.transferAtomically([{ legs }]),
    () => client.placeHold({ legs }, 1000),
    () => client.openAccount({ id: 9n, allowNegative: "false" }),
    () => client.captureHold(1n, undefined),
    () => client.captureHold(1n, "a", "its own id"),
    () => client.captureHold(1n, "a", legs),
    () => client.captureHold(1n, "a", { legs: "" }),
    () => client.captureHold(1n, "a", { legs: null }),
    () => client.transfer({ id: "a", legs: [{ account: 1n }, { account: 2n }] }),
    () => client.transfer({ id: "a", legs: legs.map((leg) => ({ ...leg, amount: null })) }),
    () => client.transfer({ id: "a", legs: legs.map((leg) => ({ ...leg, account: null })) }),
    () => client.setCreditLimit(1n, "a"),
    () => client.captureHold(1n, "a", { id: "b", final: "false" }),
    () => client.captureHold(1n, "a", Promise.resolve({ legs })),
    () => client.captureHold(1n, "a", new Map([["legs", legs]])),
    () => client.captureHold(1n, "a", { amount: 5n }),
    () => client.balances(1n),
    () => client.voidHold(1n, null),
    () => client.findTransfer(1n),
    () => client.findHold(1n),
    () => client.findTransferByReference(),
    () => client.findHoldByReference(),
    () => client.statement(1n, { oldestFirst: "false" }).next(),
  ]) {
    await assert.rejects(call, { code: "invalid" }, String(call));
  }
});

test("an unknown field or option is invalid before anything is sent", async (t) => {
  const client = connectToNobody(t);
  const transfer = { id: "a", legs };
  for (const [field, call] of Object.entries({
    leg: () => client.captureHold(1n, "a", { leg: legs }),
    amout: () => client.captureHold(1n, "a", { amout: 5n }),
    isFinal: () => client.captureHold(1n, "a", { id: "b", legs, isFinal: false }),
    Legs: () => client.captureHold(1n, "a", Object.create({ Legs: legs })),
    legs: () => client.voidHold(1n, "a", { legs }),
    reverse: () => client.transfer({ ...transfer, reverse: { payer: 2n, id: "sale" } }),
    curency: () => client.transfer({ id: "a", legs: legs.map((leg) => ({ ...leg, curency: "EUR" })) }),
    reference: () => client.transfer(transfer, { reference: "order" }),
    referance: () => client.transferAtomically([{ ...transfer, referance: "order" }]),
    mode: () => client.transferAtomically([transfer], { mode: "ordered" }),
    currency: () => client.placeHold({ ...transfer, currency: "EUR" }, 1000),
    timeout: () => client.placeHold(transfer, 1000, { timeout: 5 }),
    allow_negative: () => client.openAccount({ id: 9n, allow_negative: true }),
    asOf: () => client.account(1n, { asOf: 5n }),
    through: () => client.balances([1n], { through: 5n }),
    at: () => client.statement(1n, { at: 5n }).next(),
    from: () => client.changes({ from: 5n }).next(),
    after: () => client.audit({ after: 5n }),
    tsl: async () => connectToNobody(t, { tsl: true }),
  })) {
    await assert.rejects(call, { code: "invalid", field }, String(call));
  }
});

test("the feed's `after` is refused with what to do instead", async (t) => {
  const feed = connectToNobody(t).changes({ after: 5n });
  await assert.rejects(feed.next(), { code: "invalid", field: "after", detail: /once as `since`/ });
});

test("a class's getters are fields, and its methods are not", async (t) => {
  class Shipment {
    get amount() {
      return 5n;
    }
  }
  class Parcel extends Shipment {}
  const client = connectToNobody(t);
  for (const options of [new Shipment(), new Parcel(), Object.defineProperty({}, "amount", { value: 5n })]) {
    await assert.rejects(client.captureHold(1n, "a", options), { code: "invalid", field: "amount" });
  }

  class Order {
    id = "a";
    get legs() {
      return legs;
    }
    describe() {}
  }
  const { toTransfer } = require("./dist/messages");
  const foreign = require("node:vm").runInNewContext("({ id: 'a', legs })", { legs });
  for (const order of [new Order(), foreign]) {
    assert.deepEqual(toTransfer(order), toTransfer({ id: "a", legs }));
  }
});

test("the last moment of a business day stays in that day", () => {
  const { fromChange } = require("./dist/messages");
  const last = BigInt(Date.UTC(2027, 0, 1)) * 1_000_000n - 1n;
  assert.equal(fromChange({ timestamp: last, effectiveAt: last }).effectiveAt.getUTCFullYear(), 2026);
});

test("null is taken for absent", () => {
  const { toTransfer } = require("./dist/messages");
  const nulls = { metadata: null, reference: null, reverses: null, effectiveAt: null };
  assert.deepStrictEqual(toTransfer({ id: "a", legs, ...nulls }), toTransfer({ id: "a", legs }));
});

test("a call with an endless timeout waits until the client is closed", async (t) => {
  const client = connectToNobody(t, { timeoutMs: Infinity, silenceTimeoutMs: Infinity });
  const warnings = [];
  process.on("warning", (warning) => warnings.push(warning.name));
  const calls = [client.account(1n), client.audit(), client.changes().next()];
  setTimeout(() => client.close(), 200);
  await Promise.all(calls.map((call) => assert.rejects(call, { code: "closed" })));
  assert.deepStrictEqual(warnings, []);
});

/** Answers every request with an empty statement, which it says that it cut short long ago. */
function startNodeWithASlowClock(t) {
  const server = new grpc.Server();
  const exchange = (call) => {
    call.sendMetadata(grpc.Metadata.fromHttp2Headers({ "tallydb-history": "books@1" }));
    call.on("data", ({ requests }) => {
      const statement = { entries: [], through: 1n, opening: 0n, closing: 0n, currency: "USD" };
      call.write({ answers: requests.map(({ tag }) => ({ tag, statement })) });
    });
  };
  const encode = (answers) => Buffer.from(StreamAnswers.encode(answers).finish());
  const decode = (bytes) => StreamRequests.decode(bytes);
  server.register("/tallydb.v1.LedgerStream/Exchange", exchange, encode, decode, "bidi");
  t.after(() => server.forceShutdown());
  return new Promise((resolve, reject) => {
    const bound = (error, port) => (error ? reject(error) : resolve(`127.0.0.1:${port}`));
    server.bindAsync("127.0.0.1:0", grpc.ServerCredentials.createInsecure(), bound);
  });
}

test("a period that has ended is not cut short by slow clocks", async (t) => {
  const client = new Client({ addresses: [await startNodeWithASlowClock(t)] });
  t.after(() => client.close());
  const read = (fromNowMs) => client.statement(1n, { through: new Date(Date.now() + fromNowMs) }).next();
  assert.ok((await read(3_600_000)).done);
  await assert.rejects(read(-60_000), { code: "clock_uncertain" });
});
