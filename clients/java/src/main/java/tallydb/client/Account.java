package tallydb.client;

import java.time.Instant;

/**
 * An account at one moment.
 *
 * @param available the balance, less the holds in force
 * @param name null if it was read by number and without details
 * @param metadata if it was read by name, or with details
 * @param debitedToday what its daily limit has counted today, or null if it has none
 */
public record Account(
    long id,
    long balance,
    long available,
    long creditLimit,
    String currency,
    boolean allowNegative,
    State state,
    Instant time,
    String name,
    String metadata,
    Limits limits,
    Long debitedToday) {
  public enum State {
    OPEN,
    FROZEN,
    CLOSED,
    /** A state that is newer than this library. */
    OTHER
  }
}
