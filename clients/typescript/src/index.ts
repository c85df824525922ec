export { Client, newId } from "./client.js";
export { type ErrorCode, TallyError } from "./errors.js";
export type * from "./types.js";
