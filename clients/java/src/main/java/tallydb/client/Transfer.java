package tallydb.client;

import java.time.Instant;
import java.util.List;

/**
 * A movement of money. Each account can be debited once under its id. All that follows the legs may
 * be null.
 *
 * @param id 1 to 128 bytes. See {@link Client#newId}.
 * @param legs on distinct accounts, and summing to zero in each currency
 * @param metadata text to keep with it. SQL can look inside it if it is JSON.
 * @param reference such as an order's number. It is unique in the whole ledger, and finds the
 *     transfer.
 * @param reverses the transfer that this one refunds. All its reversals together can never exceed
 *     it.
 * @param effectiveAt the business date, from 1971 on. It is only kept, and never changes the
 *     receipt's time.
 */
public record Transfer(
    String id,
    List<Leg> legs,
    String metadata,
    String reference,
    Key reverses,
    Instant effectiveAt) {
  /** The identity of a transfer. In a request, any account that it debits will do as the payer. */
  public record Key(long payer, String id) {}

  public Transfer {
    legs = List.copyOf(legs);
  }

  public static Transfer of(String id, Leg... legs) {
    return new Transfer(id, List.of(legs), null, null, null, null);
  }

  public Transfer withMetadata(String metadata) {
    return new Transfer(id, legs, metadata, reference, reverses, effectiveAt);
  }

  public Transfer withReference(String reference) {
    return new Transfer(id, legs, metadata, reference, reverses, effectiveAt);
  }

  public Transfer withReverses(Key reverses) {
    return new Transfer(id, legs, metadata, reference, reverses, effectiveAt);
  }

  public Transfer withEffectiveAt(Instant effectiveAt) {
    return new Transfer(id, legs, metadata, reference, reverses, effectiveAt);
  }
}
