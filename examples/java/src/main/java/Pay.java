import static io.grpc.Status.Code.*;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.*;
import io.grpc.stub.MetadataUtils;
import java.io.File;
import java.io.IOException;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import tallydb.v1.*;
import tallydb.v1.LedgerGrpc.LedgerBlockingStub;

/** Tops a wallet up, pays from it exactly once though an answer is lost, and audits the books. */
public class Pay {
  static final Set<io.grpc.Status.Code> PASSING = Set.of(UNAVAILABLE, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED);
  static final Random random = new Random();
  static LedgerBlockingStub ledger;

  static ManagedChannel connect() throws IOException {
    String address = System.getenv("TALLYDB_ADDRESS"), ca = System.getenv("TALLYDB_CA");
    if (ca == null) return Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
    var headers = new Metadata();
    var authorization = Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
    headers.put(authorization, "Bearer " + System.getenv("TALLYDB_TOKEN"));
    var tls = TlsChannelCredentials.newBuilder().trustManager(new File(ca)).build();
    return Grpc.newChannelBuilder(address, tls).intercept(MetadataUtils.newAttachHeadersInterceptor(headers)).build();
  }

  /** Sends the same request until it is answered. Every call is safe to repeat unchanged. */
  static <T> T retry(Function<LedgerBlockingStub, T> call) throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return call.apply(ledger.withDeadlineAfter(10, SECONDS));
      } catch (StatusRuntimeException error) {
        if (!PASSING.contains(error.getStatus().getCode()) || attempt == 10) throw error;
        Thread.sleep(random.nextInt(200 * attempt));
      }
    }
  }

  static Transfer transfer(String id, long payer, long payee, long cents) {
    return Transfer.newBuilder()
        .setId(id)
        .addLegs(Leg.newBuilder().setAccount(payer).setAmount(-cents))
        .addLegs(Leg.newBuilder().setAccount(payee).setAmount(cents))
        .build();
  }

  public static void main(String[] args) throws Exception {
    var channel = connect();
    ledger = LedgerGrpc.newBlockingStub(channel);
    long bank = random.nextLong(), alice = random.nextLong(), shop = random.nextLong();
    for (long id : new long[] {bank, alice, shop}) {
      retry(it -> it.openAccount(NewAccount.newBuilder().setId(id).setAllowNegative(id == bank).build()));
    }
    var topUp = retry(it -> it.createTransfer(transfer("top-up-1", bank, alice, 10_000)));
    System.out.println("top-up: " + topUp.getStatus());

    // Give up before the answer can come. The money may or may not have moved.
    var payment = transfer("order-1", alice, shop, 2_500);
    try {
      ledger.withDeadlineAfter(5, MILLISECONDS).createTransfer(payment);
    } catch (StatusRuntimeException error) {
      System.out.println("payment: no answer");
    }

    // The id makes it the same payment, so this either commits it or returns its first outcome.
    var receipt = retry(it -> it.createTransfer(payment));
    System.out.println("payment, sent again: " + receipt.getStatus());
    var account = retry(it -> it.getAccount(GetAccountRequest.newBuilder().setId(alice).build()));
    System.out.println("balance: " + account.getBalance());

    var audit = retry(it -> it.runAudit(AuditRequest.newBuilder().setAt(receipt.getTimestamp()).build()));
    System.out.println("sum of all USD at the payment: " + audit.getTotalsOrThrow("USD"));
    channel.shutdown();
  }
}
