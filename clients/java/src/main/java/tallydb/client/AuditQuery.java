package tallydb.client;

import java.time.Instant;
import java.time.LocalDate;

/**
 * What an audit is to sum.
 *
 * @param prefix only the accounts whose names begin with this, unless it is null
 * @param effectiveThrough only the transfers that are dated up to this day, unless it is null
 * @param digest whether to hash all history too
 */
public record AuditQuery(Instant at, String prefix, LocalDate effectiveThrough, boolean digest) {
  /** Every account, at this time, or with null at present. */
  public static AuditQuery at(Instant at) {
    return new AuditQuery(at, null, null, false);
  }

  public AuditQuery withPrefix(String prefix) {
    return new AuditQuery(at, prefix, effectiveThrough, digest);
  }

  public AuditQuery withEffectiveThrough(LocalDate effectiveThrough) {
    return new AuditQuery(at, prefix, effectiveThrough, digest);
  }

  public AuditQuery withDigest(boolean digest) {
    return new AuditQuery(at, prefix, effectiveThrough, digest);
  }
}
