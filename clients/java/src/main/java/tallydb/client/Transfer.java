package tallydb.client;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;

/**
 * A movement of money. Each account can be debited once under its id. All that follows the legs may
 * be null.
 *
 * @param id 1 to 128 bytes. See {@link Client#newId}.
 * @param legs they sum to zero in each currency
 * @param metadata text to keep with it. SQL can look inside it if it is JSON.
 * @param reference such as an order's number. It is unique in the whole ledger, and finds the
 *     transfer.
 * @param reverses the transfer that this one refunds. All its reversals together can never exceed
 *     it.
 * @param effectiveAt the business date, from 1971 on. It never changes the receipt's time.
 * @param tags up to eight labels, by which it can be found. They need not be unique.
 * @param force whether it passes limits and freezes. That is for a treasurer or an admin.
 * @param upTo whether it is a sweep, which moves what is available, and at most its two legs
 * @param effectiveDay the business date as a plain day, in place of {@code effectiveAt}. It is read
 *     back there, as its start in the ledger's time zone.
 */
public record Transfer(
    String id,
    List<Leg> legs,
    String metadata,
    String reference,
    Key reverses,
    Instant effectiveAt,
    List<String> tags,
    boolean force,
    boolean upTo,
    LocalDate effectiveDay) {
  /** The identity of a transfer. In a request, any account that it debits will do as the payer. */
  public record Key(long payer, String id) {}

  public Transfer {
    legs = List.copyOf(legs);
    tags = tags == null ? List.of() : List.copyOf(tags);
  }

  public static Transfer of(String id, Leg... legs) {
    return new Transfer(id, List.of(legs), null, null, null, null);
  }

  /** A transfer that has no tags, and is neither forced nor a sweep. */
  public Transfer(
      String id,
      List<Leg> legs,
      String metadata,
      String reference,
      Key reverses,
      Instant effectiveAt) {
    this(id, legs, metadata, reference, reverses, effectiveAt, null, false, false);
  }

  /** A transfer whose business date, if it has one, is a moment. */
  public Transfer(
      String id,
      List<Leg> legs,
      String metadata,
      String reference,
      Key reverses,
      Instant effectiveAt,
      List<String> tags,
      boolean force,
      boolean upTo) {
    this(id, legs, metadata, reference, reverses, effectiveAt, tags, force, upTo, null);
  }

  public Transfer withMetadata(String metadata) {
    return new Transfer(
        id, legs, metadata, reference, reverses, effectiveAt, tags, force, upTo, effectiveDay);
  }

  public Transfer withReference(String reference) {
    return new Transfer(
        id, legs, metadata, reference, reverses, effectiveAt, tags, force, upTo, effectiveDay);
  }

  public Transfer withReverses(Key reverses) {
    return new Transfer(
        id, legs, metadata, reference, reverses, effectiveAt, tags, force, upTo, effectiveDay);
  }

  public Transfer withEffectiveAt(Instant effectiveAt) {
    return new Transfer(
        id, legs, metadata, reference, reverses, effectiveAt, tags, force, upTo, effectiveDay);
  }

  public Transfer withEffectiveDay(LocalDate effectiveDay) {
    return new Transfer(
        id, legs, metadata, reference, reverses, effectiveAt, tags, force, upTo, effectiveDay);
  }

  public Transfer withTags(List<String> tags) {
    return new Transfer(
        id, legs, metadata, reference, reverses, effectiveAt, tags, force, upTo, effectiveDay);
  }

  public Transfer withForce(boolean force) {
    return new Transfer(
        id, legs, metadata, reference, reverses, effectiveAt, tags, force, upTo, effectiveDay);
  }

  public Transfer withUpTo(boolean upTo) {
    return new Transfer(
        id, legs, metadata, reference, reverses, effectiveAt, tags, force, upTo, effectiveDay);
  }
}
