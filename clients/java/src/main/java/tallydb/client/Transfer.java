package tallydb.client;

import java.util.List;

/**
 * A movement of money. Its id and its payer, the debited account with the lowest number, identify
 * it.
 *
 * @param id 1 to 128 bytes. See {@link Client#newId}.
 * @param legs on distinct accounts, and summing to zero in each currency
 * @param metadata text to keep with it, or null. SQL can look inside it if it is JSON.
 */
public record Transfer(String id, List<Leg> legs, String metadata) {
  public Transfer {
    legs = List.copyOf(legs);
  }

  public static Transfer of(String id, Leg... legs) {
    return new Transfer(id, List.of(legs), null);
  }

  public Transfer withMetadata(String metadata) {
    return new Transfer(id, legs, metadata);
  }
}
