// Checks of what a caller gave. JavaScript has no compiler to make them, and the encoder would turn any
// value into a string or a boolean. It checks bigints itself.

import { TallyError } from "./errors.js";

/** The longest that a timer can wait, which is over 24 days. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

function invalid(field: string, problem: string): TallyError {
  return new TallyError("invalid", `${field}: ${problem}`, field);
}

export function text(value: string, field: string): string {
  if (typeof value !== "string") throw invalid(field, "must be a string");
  // UTF-8 has no such thing, so different strings would become the same.
  if (/\p{Surrogate}/u.test(value)) throw invalid(field, "has half of a surrogate pair");
  return value;
}

export function flag(value: boolean, field: string): boolean {
  if (typeof value !== "boolean") throw invalid(field, "must be true or false");
  return value;
}

export function count(value: number, field: string): number {
  if (!Number.isInteger(value) || value < 0) throw invalid(field, "must be a whole number");
  return value;
}

export function list<T>(value: readonly T[], field: string): readonly T[] {
  if (!Array.isArray(value)) throw invalid(field, "must be an array");
  return value;
}

export function iterable<T>(value: Iterable<T>, field: string): Iterable<T> {
  if (typeof value?.[Symbol.iterator] !== "function") throw invalid(field, "must be iterable");
  return value;
}

export function object<T extends object>(value: T, field: string): T {
  // An array, a date, a map or a promise that was not awaited would pass for an object with no fields.
  if (Object.prototype.toString.call(value) !== "[object Object]") throw invalid(field, "must be an object");
  return value;
}

/** All but an object's methods. `for...in` would miss a class's getters, which are not enumerable. */
function* fieldsOf(value: object): Generator<string> {
  for (let owner = value; owner && owner !== Object.prototype; owner = Object.getPrototypeOf(owner)) {
    for (const name of Object.getOwnPropertyNames(owner)) {
      const property = Object.getOwnPropertyDescriptor(owner, name);
      // Another realm, as in a test runner, has an `Object.prototype` of its own.
      const isBuiltInOrMethod = name === "__proto__" || typeof property?.value === "function";
      if (property?.enumerable || !isBuiltInOrMethod) yield name;
    }
  }
}

/** An object with no other fields than these. A misspelt one would leave its default in force. */
export function only<T extends object>(names: readonly (keyof T)[], value: T, field: string): T {
  for (const name of fieldsOf(object(value, field))) {
    if (!names.includes(name as keyof T))
      throw invalid(name, `is unknown in ${field}, which can have ${names.join(", ")}`);
  }
  return value;
}

/** Takes `null` for absent too, as JSON and databases give it. */
export function optional<T>(
  check: (value: T, field: string) => T,
  value: T | null | undefined,
  field: string,
): T | undefined {
  return value === undefined || value === null ? undefined : check(value, field);
}

export function timeout(ms: number, field: string): number {
  if (typeof ms !== "number" || Number.isNaN(ms)) throw invalid(field, "must be a number");
  return Math.min(ms, MAX_TIMEOUT_MS);
}
