package tallydb.client;

/** A transfer and its outcome. */
public record RecordedTransfer(Transfer transfer, Receipt receipt) {}
