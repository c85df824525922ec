package tallydb.client;

/**
 * A transfer and its outcome.
 *
 * @param hold the id of the hold that it captures, or null
 */
public record RecordedTransfer(Transfer transfer, Receipt receipt, String hold) {}
