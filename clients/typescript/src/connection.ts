// Carries single tries at requests to the cluster. Most share one stream to one node, as
// docs/developers/streaming.md describes. The few calls that a stream cannot carry are unary.
//
// New requests leave a silent node at once. Those that it has are sent again only when another stream has
// opened, which shows that the silence is not the network's.

import * as grpc from "@grpc/grpc-js";
import { type Channel, Channels } from "./channels.js";
import { optional, text, timeout } from "./checks.js";
import { type ErrorCode, olderNode, TallyError } from "./errors.js";
import { type StreamAnswer, StreamAnswers } from "./generated/tallydb/v1/stream.js";
import { fromProblem, isCutShort } from "./messages.js";
import type { Config } from "./types.js";

/** A batch ends with the request that takes it over this size. */
const BATCH_BYTES = 128 << 10;
/** The bound on the random pause before a stream is opened to the next node. */
const RECONNECT_PAUSE_MS = 50;
/** How often a node is probed within the silence that it is allowed. */
const PROBES = 4;
/** A read that a tenant may make too, and that a node cannot answer while it is cut off. */
const PROBE_METHOD = "/tallydb.v1.Ledger/GetPeriods";
const PROBE = Buffer.alloc(0);
const HISTORY_HEADER = "tallydb-history";

/** One try at a request. */
interface Attempt {
  /** A StreamRequests with only this request. Protobuf merges messages that are laid end to end. */
  encoded: Uint8Array;
  /** Whether it can succeed only on a node that reaches the cluster. */
  needsCluster: boolean;
  settle(result: StreamAnswer | TallyError): void;
}

/** One call of LedgerStream.Exchange. */
interface Stream {
  rpc: grpc.ClientDuplexStream<Buffer, StreamAnswers>;
  address: string;
  channel: Channel;
  isOpen: boolean;
  /** The watchdog has fired, and no useful answer has come since. */
  isOverdue: boolean;
  /** Its node has answered a probe, so a silence may be that of a large message on a slow link. */
  isProven?: boolean;
  unanswered: Map<bigint, Attempt>;
  /** Whether the node's last message of answers had a useful one. */
  isUseful: boolean;
  /** Runs while the node owes its headers, or a useful answer to the awaited request. */
  watchdog?: NodeJS.Timeout;
  /** The tag of the request that was last refused, or else of the oldest. */
  awaited?: bigint;
}

/** Whether `part` is what a node calls this history while it knows only its cluster. */
function isPartOf(part: string, history: string): boolean {
  return part.endsWith("@") && history.startsWith(part);
}

export class Connection {
  /** The one that was named, or else the first that a node has named. */
  history?: string;
  private readonly channels: Channels;
  private readonly headers = new grpc.Metadata();
  private readonly silenceTimeoutMs: number;
  private streamNode: number;
  private unaryNode: number;
  private stream?: Stream;
  /** An earlier stream, which may yet answer. */
  private left?: Stream;
  /** The requests that were last taken from a silent node, and the silence that they are now allowed. */
  private retried = new Set<bigint>();
  private retriedTimeoutMs = 0;
  private readonly waiting = new Map<bigint, Attempt>();
  private isFlushDue = false;
  /** Why the last stream did not open. */
  private refusal?: TallyError;
  private isClosed = false;

  constructor(private readonly config: Config) {
    this.silenceTimeoutMs = optional(timeout, config.silenceTimeoutMs, "silenceTimeoutMs") ?? 3000;
    const usesTls = config.tls || config.ca !== undefined;
    if (config.addresses.length === 0) throw new TypeError("no address is given");
    if (config.token && !usesTls) throw new TypeError("a token is sent only over TLS");
    const credentials = usesTls
      ? grpc.credentials.createSsl(config.ca === undefined ? null : Buffer.from(config.ca))
      : grpc.credentials.createInsecure();
    this.channels = new Channels(config.addresses, credentials, this.silenceTimeoutMs / 2);
    if (config.token) this.headers.set("authorization", `Bearer ${config.token}`);
    this.history = optional(text, config.history, "history") || undefined;
    if (this.history) this.headers.set(HISTORY_HEADER, this.history);
    this.headers.set("tallydb-heartbeat-ms", String(Math.floor(this.silenceTimeoutMs / PROBES)));
    // The start is random, so that many processes spread over the nodes.
    this.streamNode = this.unaryNode = Math.floor(Math.random() * config.addresses.length);
    this.openStream();
  }

  get address(): string {
    return this.config.addresses[this.streamNode];
  }

  close(): void {
    this.isClosed = true;
    if (this.stream) this.endStream(this.stream, closed());
    if (this.left) this.endStream(this.left, closed());
    this.failWaiting(closed());
    this.channels.close();
  }

  /** Has a request sent once on the stream. */
  send(
    tag: bigint,
    encoded: Uint8Array,
    needsCluster: boolean,
    timeoutMs: number,
  ): Promise<StreamAnswer | TallyError> {
    return new Promise((resolve) => {
      if (this.isClosed) return resolve(closed());
      const timer = setTimeout(() => resolve(this.withdraw(tag)), timeoutMs);
      const settle: Attempt["settle"] = (result) => {
        clearTimeout(timer);
        resolve(result);
      };
      this.waiting.set(tag, { encoded, needsCluster, settle });
      this.flushSoon();
    });
  }

  /**
   * Makes a unary call once. `workMs` is how long a healthy node may take over it. If that is endless,
   * the node is probed. `spentMs` is what earlier tries have taken.
   */
  call<T extends StreamAnswer | Buffer>(
    method: string,
    encoded: Uint8Array,
    parse: (answer: Buffer) => T,
    timeoutMs: number,
    workMs: number,
    spentMs: number,
  ): Promise<T | TallyError> {
    return new Promise((resolve) => {
      if (this.isClosed) return resolve(closed());
      const node = this.unaryNode;
      const channel = this.channels.borrow(node);
      // Each try gets longer than the last, so that a slow answer gets through in the end.
      const silenceMs = timeout(this.silenceTimeoutMs + spentMs, "silenceTimeoutMs");
      const options = { deadline: Date.now() + Math.min(timeoutMs, workMs + silenceMs) };
      const stopProbing =
        workMs === Infinity ? this.probe(channel, silenceMs, () => rpc.cancel()) : undefined;
      let headers: grpc.Metadata | undefined;
      const finish = (status: grpc.ServiceError | null, answer?: T) => {
        stopProbing?.();
        const error = status ? fromStatus(status) : this.keepToHistory(headers);
        const result = error ? error : answer!;
        if (saysNotNow(result)) this.leaveAddress(node);
        this.channels.giveBack(channel);
        resolve(result);
      };
      const rpc = channel.client.makeUnaryRequest(
        method,
        asIs,
        parse,
        Buffer.from(encoded),
        this.headers,
        options,
        finish,
      );
      rpc.on("metadata", (received) => (headers = received));
    });
  }

  /** Reads first, since a unary write must name the history, and must reach a node that knows of those. */
  async write(
    method: string,
    encoded: Uint8Array,
    parse: (answer: Buffer) => StreamAnswer,
    timeoutMs: number,
    spentMs: number,
  ): Promise<StreamAnswer | TallyError> {
    const [node, deadline] = [this.unaryNode, performance.now() + timeoutMs];
    const read = await this.call(PROBE_METHOD, PROBE, asIs, timeoutMs, 0, spentMs);
    if (read instanceof TallyError) return withoutDoubt(read);
    const msLeft = deadline - performance.now();
    if (this.unaryNode !== node || msLeft <= 0) return unsent();
    const result = await this.call(method, encoded, parse, msLeft, Infinity, spentMs);
    const isInDoubt =
      result instanceof TallyError && result.code === "invalid" && result.field === HISTORY_HEADER;
    return isInDoubt ? new TallyError("outcome_unknown", result.detail) : result;
  }

  /**
   * Learns the history from a reply, or refuses a reply of another one. Such a reply answers a request
   * that left before the history was known, so the next try settles the matter.
   */
  private keepToHistory(headers?: grpc.Metadata): TallyError | undefined {
    const named = headers?.get(HISTORY_HEADER)[0]?.toString();
    // That release would drop the history, and a write's `upTo`, `force`, names and tags.
    if (!named) return olderNode("names no history", HISTORY_HEADER);
    if (named === this.history || this.config.history) return;
    if (!this.history || isPartOf(this.history, named)) {
      this.history = named;
      this.headers.set("tallydb-history-seen", named);
    } else if (!isPartOf(named, this.history)) {
      return new TallyError("outcome_unknown", "a node of another history has answered");
    }
  }

  /** Asks for small reads until it is stopped, and hangs up after a silence with no useful answer. */
  private probe(channel: Channel, silenceMs: number, hangUp: () => void): () => void {
    let isStopped = false;
    let rpc: grpc.ClientUnaryCall | undefined;
    const ask = () => {
      if (this.isClosed) return hangUp();
      rpc = channel.client.makeUnaryRequest(PROBE_METHOD, asIs, asIs, PROBE, this.headers, (status) => {
        if (isStopped) return;
        if (!status || !fromStatus(status).isTransient) watchdog.refresh();
        pause.refresh();
      });
    };
    const watchdog = setTimeout(hangUp, silenceMs);
    const pause = setTimeout(ask, silenceMs / PROBES);
    return () => {
      isStopped = true;
      clearTimeout(watchdog);
      clearTimeout(pause);
      rpc?.cancel();
    };
  }

  /** Gives up on a try that has had no result, and says what is known of it. */
  private withdraw(tag: bigint): TallyError {
    if (!this.waiting.delete(tag)) return new TallyError("outcome_unknown", "no answer came in time");
    return this.refusal ?? unsent();
  }

  private failWaiting(error: TallyError): void {
    for (const attempt of this.waiting.values()) attempt.settle(error);
    this.waiting.clear();
  }

  private openStream(): void {
    if (this.isClosed) return;
    const channel = this.channels.borrow(this.streamNode);
    const rpc = channel.client.makeBidiStreamRequest(
      "/tallydb.v1.LedgerStream/Exchange",
      asIs,
      (encoded) => StreamAnswers.decode(encoded),
      this.headers,
    );
    const stream: Stream = {
      rpc,
      address: this.address,
      channel,
      isOpen: false,
      isOverdue: false,
      unanswered: new Map(),
      isUseful: true,
    };
    this.stream = stream;
    if (this.left || this.retried.size > 0) this.prove(stream);
    this.startWatchdog(stream);
    // Headers show that the node has taken the token, so a refusal leaves no request in doubt.
    rpc.on("metadata", (headers) => {
      const stranger = this.keepToHistory(headers);
      if (stranger) return this.endStream(stream, stranger);
      stream.isOpen = true;
      this.refusal = undefined;
      stopWatchdog(stream);
      this.endLeftIfDone();
      this.flushSoon();
    });
    rpc.on("drain", () => this.flushSoon());
    rpc.on("data", (message) => this.receive(stream, message));
    rpc.on("status", (status) => this.endStream(stream, fromStatus(status)));
    rpc.on("error", () => {}); // The status says why.
  }

  private prove(stream: Stream): void {
    const options = { deadline: Date.now() + this.silenceTimeoutMs };
    stream.channel.client.makeUnaryRequest(
      PROBE_METHOD,
      asIs,
      asIs,
      PROBE,
      this.headers,
      options,
      (status) => {
        stream.isProven = !status;
        if (status || this.stream !== stream || !stream.isOpen || !stream.watchdog) return;
        stopWatchdog(stream);
        if (stream.unanswered.size > 0) this.startWatchdog(stream);
      },
    );
  }

  private endStream(stream: Stream, ending: TallyError): void {
    if (this.left === stream) this.left = undefined;
    else if (this.stream === stream) this.moveOn();
    else return;
    stopWatchdog(stream);
    stream.rpc.cancel();
    this.channels.giveBack(stream.channel);

    const unknown = new TallyError("outcome_unknown", `the stream ended: ${ending.detail}`);
    for (const attempt of stream.unanswered.values()) attempt.settle(unknown);
    stream.unanswered.clear();
    if (stream.isOpen) return;
    this.refusal = withoutDoubt(ending);
    if (ending.isTransient) return;
    this.failWaiting(ending);
    if (this.left) this.endSilent(this.left);
  }

  /** Has a stream opened to the next address. */
  private moveOn(): void {
    this.stream = undefined;
    this.streamNode = this.leaveAddress(this.streamNode);
    setTimeout(() => this.openStream(), Math.random() * RECONNECT_PAUSE_MS);
  }

  /** Moves the unary calls on, if they go to this address. Returns the next. */
  private leaveAddress(node: number): number {
    this.channels.replace(node);
    const next = (node + 1) % this.config.addresses.length;
    if (this.unaryNode === node) this.unaryNode = next;
    return next;
  }

  private endLeftIfDone(): void {
    const left = this.left;
    if (left && (left.unanswered.size === 0 || (left.isOverdue && this.stream?.isOpen))) this.endSilent(left);
  }

  private endSilent(stream: Stream): void {
    if (stream.unanswered.size > 0) {
      // Each try gets longer than the last, so that a large message gets through a slow link in the end.
      const isAgain = [...this.retried].some((tag) => stream.unanswered.has(tag));
      if (!isAgain || stream.isProven) {
        const lastMs = isAgain ? this.retriedTimeoutMs : this.silenceTimeoutMs;
        this.retriedTimeoutMs = timeout(2 * lastMs, "silenceTimeoutMs");
      }
      this.retried = new Set(stream.unanswered.keys());
    }
    this.endStream(stream, new TallyError("unavailable", `${stream.address} has stopped answering`));
  }

  private expire(stream: Stream): void {
    if (!stream.isOpen) return this.endSilent(stream);
    stream.isOverdue = true;
    if (this.stream === stream) {
      if (this.left) this.endSilent(this.left);
      this.left = stream;
      this.moveOn();
    }
    this.endLeftIfDone();
  }

  private startWatchdog(stream: Stream): void {
    if (stream.watchdog) return;
    stream.awaited = stream.unanswered.keys().next().value;
    const isRetried = stream.awaited !== undefined && this.retried.has(stream.awaited);
    const timeoutMs = isRetried && stream.isProven ? this.retriedTimeoutMs : this.silenceTimeoutMs;
    stream.watchdog = setTimeout(() => this.expire(stream), timeoutMs);
  }

  /** The requests of one turn of the event loop leave together, so batches grow with the load. */
  private flushSoon(): void {
    if (this.isFlushDue) return;
    this.isFlushDue = true;
    setImmediate(() => {
      this.isFlushDue = false;
      while (this.waiting.size > 0 && this.stream?.isOpen && !this.stream.rpc.writableNeedDrain) {
        this.sendBatch(this.stream);
      }
    });
  }

  private sendBatch(stream: Stream): void {
    const batch: Uint8Array[] = [];
    let bytes = 0;
    for (const [tag, attempt] of this.waiting) {
      this.waiting.delete(tag);
      stream.unanswered.set(tag, attempt);
      batch.push(attempt.encoded);
      bytes += attempt.encoded.length;
      if (bytes >= BATCH_BYTES) break;
    }
    this.startWatchdog(stream);
    stream.rpc.write(Buffer.concat(batch));
  }

  private receive(stream: Stream, message: StreamAnswers): void {
    // A node that only says "not now", as one that is cut off does, is no better than a silent one.
    // A message with no answers is a heartbeat, which does not make up for that.
    stream.isUseful &&= message.answers.length === 0;
    // Nor do answers to other requests, unless they show that the node reaches the cluster.
    let hasContact = stream.isUseful;
    let hasAwaited = false;
    for (const answer of message.answers) {
      const attempt = stream.unanswered.get(answer.tag);
      if (!attempt) continue;
      const result = answer.problem ? fromProblem(answer.problem) : answer;
      if (saysNotNow(result)) {
        stream.awaited = answer.tag;
        hasAwaited = false;
      } else {
        stream.isUseful = true;
        hasContact ||= showsContact(attempt, answer);
        hasAwaited ||= answer.tag === stream.awaited;
      }
      stream.unanswered.delete(answer.tag);
      attempt.settle(result);
    }
    if (hasContact || hasAwaited) {
      stopWatchdog(stream);
      if (stream.unanswered.size > 0) this.startWatchdog(stream);
    }
    this.endLeftIfDone();
  }
}

/** For a request that was never sent, or that changes nothing. */
function withoutDoubt(error: TallyError): TallyError {
  return error.code === "outcome_unknown" ? new TallyError("unavailable", error.detail) : error;
}

function saysNotNow(result: StreamAnswer | Buffer | TallyError): boolean {
  if (result instanceof TallyError) return result.isTransient;
  return !Buffer.isBuffer(result) && isCutShort(result);
}

/** Whether no node can give this while it is cut off. It can still read the past, and find fault. */
function showsContact(attempt: Attempt, answer: StreamAnswer): boolean {
  if (answer.results) return answer.results.results.some((item) => item.receipt);
  return attempt.needsCluster && !answer.problem;
}

function stopWatchdog(stream: Stream): void {
  clearTimeout(stream.watchdog);
  stream.watchdog = undefined;
  stream.isOverdue = false;
}

function asIs(encoded: Buffer): Buffer {
  return encoded;
}

function unsent(): TallyError {
  return new TallyError("unavailable", "no node took the request in time");
}

function closed(): TallyError {
  return new TallyError("closed", "the client has been closed");
}

/** A status without `tallydb-code`, such as that of a broken connection, promises nothing. */
function fromStatus(status: grpc.StatusObject): TallyError {
  const trailer = (key: string) => status.metadata.get(key)[0]?.toString();
  const code = (trailer("tallydb-code") ?? "outcome_unknown") as ErrorCode;
  return new TallyError(code, status.details, trailer("tallydb-field"));
}
