package tallydb.client;

import java.util.Locale;
import java.util.Optional;

/**
 * Why a call failed. A decline is no failure: see {@link Receipt}.
 *
 * <p>Only after {@link Code#OUTCOME_UNKNOWN} may the call have changed anything, or do so later.
 */
public final class TallyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The same as over HTTP, but for the last two. */
  public enum Code {
    /** The write may have happened, or may yet. Send it again unchanged. */
    OUTCOME_UNKNOWN,
    UNAVAILABLE,
    OVERLOADED,
    CLOCK_UNCERTAIN,
    INVALID,
    TOO_LARGE,
    NOT_FOUND,
    ID_CONFLICT,
    /** The cluster was replaced, restored or recovered since the caller saw it. */
    HISTORY_CHANGED,
    /** A final backup has handed the books to another cluster. Send the request there. */
    FENCED,
    UNAUTHENTICATED,
    FORBIDDEN,
    /** The client has been closed. */
    CLOSED,
    /** A code that is newer than this library. */
    OTHER
  }

  private final Code code;
  private final String detail;
  private final String field;

  TallyException(Code code, String detail) {
    this(code, detail, null);
  }

  TallyException(Code code, String detail, String field) {
    super(code.name().toLowerCase(Locale.ROOT) + ": " + detail);
    this.code = code;
    this.detail = detail;
    this.field = field;
  }

  public Code code() {
    return code;
  }

  /** What happened, for people. */
  public String detail() {
    return detail;
  }

  /** With {@link Code#INVALID}, the field at fault, such as {@code legs[1].amount}. */
  public Optional<String> field() {
    return Optional.ofNullable(field);
  }

  /** Whether the same request may succeed later. The client has already tried until its timeout. */
  public boolean isTransient() {
    return switch (code) {
      case OUTCOME_UNKNOWN, UNAVAILABLE, OVERLOADED, CLOCK_UNCERTAIN -> true;
      default -> false;
    };
  }
}
