package tallydb.client;

/** The receipt of one transfer in a batch, or else its error. The other is null. */
public record Result(Receipt receipt, TallyException error) {}
