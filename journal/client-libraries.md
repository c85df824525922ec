# Client libraries: four thin ones, and one list of scenarios

**Decision.** Python, Go, TypeScript and Java each get a library of their own over the streaming call. All four have the same
three parts: a connection that carries single tries, one function that decides about retries, and plain types. One list of
scenarios tests them all, through a small driver in each language.

**Status.** In use. None is published to a registry.

**Prior art.** TigerBeetle's clients, which batch without a timer. Neo4j's TestKit, which tests its drivers from one program.
Brooker, "Exponential Backoff and Jitter" (2015). RFC 9562 for the ids.

The examples used generated stubs and dialled one address. Trying the product as a payments engineer showed what each team
would write next: failover, retries, batching, paging and conversions. One of those is easy to get wrong in a way that pays
twice: after a try with an unknown outcome, a later refusal does not mean that nothing happened.

## What to build them on

Only the last was built. The others were reasoned about.

| Option | Against it |
|---|---|
| Bind the Rust client, as TigerBeetle binds its own | It is the fastest, but every package would hold native code for every platform, and speak a routing protocol that we want to stay free to change |
| Unary calls, or HTTP | They cost a node many times more ([the-way-in.md](the-way-in.md)) |
| The stream, in each language | The same logic four times, which is why the scenarios are shared |

[clients/tests](../clients/tests/README.md#speed) has the speeds, and they leave no reason to bind Rust. Python, TypeScript and Java
encode each request once, as a message with only that request. Protobuf merges messages that are laid end to end, so a batch is
a concatenation, and a retry encodes nothing.

## Choices inside

- **A node that says only "not now" counts as silent.** The first Go client restarted its watchdog on any answer. But a node that is
  cut off from the others refuses every request after 5 s, so a client with a longer silence timeout never left it.
- **Coarse times round up.** Python has microseconds and JavaScript milliseconds. Rounded down, a read at a receipt's time would miss
  the transfer. To stretch each given time to the end of its unit would fix that, but "midnight" would then differ from SQL's midnight.
- **The feed yields pages, not changes.** Changes can share a timestamp, so only the end of a page is a safe cursor. The libraries
  use the long poll and not `Follow`, because a poll fits the retries that they already have.
- **There is no call for an ordered batch.** It means the same as waiting for each receipt in a loop, which gives each transfer its own
  retries and its own error. One request for a thousand commits in a row would also outlast the silence timeout.
- **Python's two clients share one connection, made of threads.** asyncio is woken once for a batch of answers.
- **Only Go commits generated code,** because a module is fetched as source.

## The scenarios

A runner in each language would be four interpreters of the list. So there is one runner, and drivers that check nothing. They take
each step together, so one fault serves all five, and the whole list takes about 40 s.

Five bugs were planted, one at a time, in the installed Python and TypeScript packages, and a scenario failed for each: forgetting an
earlier doubt, counting "not now" as an answer, rounding times down, not sending again when a stream ends, and skipping 0.1 s of the feed.

## Wrong guesses

- **That threads would be enough for blocking Python.** With 200, 400 and 1,000 threads it made 6,000, 7,400 and 10,000 transfers a
  second, in one run of 4 s each. So `Client` has `transfer_many`, with which one thread makes about 35,000.
- **That a library should make the ids.** Python's `uuid6` keeps ids in order by adding a millisecond for each, so above 1,000 a second
  its times run into the future. Java's generator brought a logging library, which printed warnings. Each is now three lines of our own.
- **That the scenario with a cut-off node tested the first choice above.** With the default silence timeout of 3 s, the client left
  before the node's first refusal. The scenario now sets 6 s.
