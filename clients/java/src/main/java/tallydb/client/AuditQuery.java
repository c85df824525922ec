package tallydb.client;

import java.time.Instant;
import java.time.LocalDate;

/**
 * What an audit is to sum.
 *
 * @param prefix only the accounts whose names begin with this, unless it is null
 * @param effectiveThrough only the transfers that are dated up to this day, unless it is null
 * @param digest whether to hash all history too
 * @param groupByDepth unless it is null, each class of accounts is summed too. A class is this many
 *     of the first parts of a name, each with its slash
 */
public record AuditQuery(
    Instant at, String prefix, LocalDate effectiveThrough, boolean digest, Integer groupByDepth) {
  /** With no classes. */
  public AuditQuery(Instant at, String prefix, LocalDate effectiveThrough, boolean digest) {
    this(at, prefix, effectiveThrough, digest, null);
  }

  /** Every account, at this time, or with null at present. */
  public static AuditQuery at(Instant at) {
    return new AuditQuery(at, null, null, false);
  }

  public AuditQuery withPrefix(String prefix) {
    return new AuditQuery(at, prefix, effectiveThrough, digest, groupByDepth);
  }

  public AuditQuery withEffectiveThrough(LocalDate effectiveThrough) {
    return new AuditQuery(at, prefix, effectiveThrough, digest, groupByDepth);
  }

  public AuditQuery withDigest(boolean digest) {
    return new AuditQuery(at, prefix, effectiveThrough, digest, groupByDepth);
  }

  public AuditQuery withGroupByDepth(Integer groupByDepth) {
    return new AuditQuery(at, prefix, effectiveThrough, digest, groupByDepth);
  }
}
