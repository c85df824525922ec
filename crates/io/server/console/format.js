// Numbers and times, in words. Accounts, amounts and timestamps have 64 bits, so they stay strings
// or BigInts and never pass through a Number.

const format = options => new Intl.NumberFormat("en", options).format;
const orDash = show => value => (value == null || Number.isNaN(value) ? "–" : show(value));
const threeDigits = format({ maximumSignificantDigits: 3 });

export const count = orDash(format({ maximumFractionDigits: 0 }));
export const compact = orDash(format({ notation: "compact", maximumSignificantDigits: 3 }));
export const tenths = orDash(value => (value < 100 ? value.toFixed(1) : count(value)));
export const millis = orDash(ms => (ms < 1000 ? `${tenths(ms)} ms` : `${threeDigits(ms / 1000)} s`));
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const timeOfDay = seconds => new Date(seconds * 1000).toISOString().slice(11, 19);

export const bytes = orDash(size => {
  const power = Math.min(4, Math.floor(Math.log2(size || 1) / 10));
  return `${threeDigits(size / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
});

/** Minor units, as they are. The ledger does not know how many decimals a currency has. */
export const money = units => count(BigInt(units)).replace("-", "−");

/** A timestamp in UTC, to the nanosecond, which `parseMoment` takes back exactly. */
export function moment(timestamp) {
  const nanos = BigInt(timestamp);
  const second = new Date(Number(nanos / 1_000_000n)).toISOString().slice(0, 19).replace("T", " ");
  return `${second}.${String(nanos % 1_000_000_000n).padStart(9, "0")}`;
}

/** A moment for the API, which itself reads timestamps and whole RFC 3339 times. A shorter time is in UTC. */
export function parseMoment(text) {
  if (/^\d+$|:\d\d:[\d.]+(Z|[+-]\d\d:\d\d)$/i.test(text)) return text;
  const parts = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d)(?::(\d\d)(?:\.(\d{1,9}))?)?)?Z?$/.exec(text);
  const [, day, minute = "00:00", second = "00", fraction = ""] = parts ?? [];
  const ms = Date.parse(`${day}T${minute}:${second}Z`);
  // The parser would roll 31 February over into March.
  if (!(ms >= 0) || !new Date(ms).toISOString().startsWith(day)) {
    throw new Error("Give a time such as 2027-01-04 09:30:00, or nanoseconds since 1970.");
  }
  return String(BigInt(ms) * 1_000_000n + BigInt(fraction.padEnd(9, "0")));
}

/** A number as it was pasted, less the spaces and commas that group its digits. */
export const digits = text => text.replace(/[\s,]/g, "");

/** What a range's start is called. Only the directory's range starts at the empty key. */
export const startOf = ({ place, start }) => (place === "" ? "directory" : start ?? "other keys");
