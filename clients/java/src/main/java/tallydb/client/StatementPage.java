package tallydb.client;

import java.util.List;

/** Some of a period's entries, and the balances of the whole period. */
public record StatementPage(List<Entry> entries, long opening, long closing, String currency) {}
