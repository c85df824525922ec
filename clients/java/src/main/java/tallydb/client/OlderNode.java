package tallydb.client;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * A node drops the fields that it does not know, so an older one's answer is not to what was asked.
 * These checks tell such an answer, and refuse it.
 */
final class OlderNode {
  private OlderNode() {}

  static TallyException refusal(String sign, String field) {
    return new TallyException(
        TallyException.Code.INVALID,
        "the node " + sign + ", so it is older than this library. Upgrade the cluster first",
        field);
  }

  /** The cursor of a page that is not the last. Without it, a reader would start again for ever. */
  static String given(String cursor) {
    if (cursor.isEmpty()) throw refusal("gave no cursor to go on from", "cursor");
    return cursor;
  }

  static tallydb.v1.Statement withBalances(tallydb.v1.Statement page) {
    if (!page.getCurrency().isEmpty()) return page;
    throw refusal("gave a statement without its balances", "currency");
  }

  static tallydb.v1.Audit withGroups(tallydb.v1.Audit sums) {
    if (sums.getAccounts() == 0 || sums.getGroupsCount() > 0) return sums;
    throw refusal("gave no groups", "group_by_depth");
  }

  /** A check for each page of one list. An older node drops the cursor, and begins again. */
  static <T> UnaryOperator<List<T>> refuseRepeats(Function<T, String> keyOf) {
    var earlier = new AtomicReference<Set<String>>(Set.of());
    return page -> {
      var keys = Set.copyOf(page.stream().map(keyOf).toList());
      if (Collections.disjoint(earlier.getAndSet(keys), keys)) return page;
      throw refusal("has begun the list again", "cursor");
    };
  }
}
