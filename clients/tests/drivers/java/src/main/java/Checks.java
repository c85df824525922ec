import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import tallydb.client.AuditQuery;
import tallydb.client.Client;
import tallydb.client.Config;
import tallydb.client.Leg;
import tallydb.client.StatementQuery;
import tallydb.client.TallyException;
import tallydb.client.TallyException.Code;
import tallydb.client.Transfer;
import tallydb.v1.Statement;
import tallydb.v1.StreamAnswer;
import tallydb.v1.StreamAnswers;
import tallydb.v1.StreamRequests;

/** What only Java can get wrong, and needs no cluster. The shared scenarios run through Driver. */
public final class Checks {
  public static void main(String[] args) throws Exception {
    var node = nodeWithASlowClock();
    try (var client = Client.connect(Config.of(List.of("127.0.0.1:" + node.getPort())))) {
      halfOfASurrogatePairIsInvalid(client);
      aPeriodThatHasEndedIsNotCutShortBySlowClocks(client);
    } finally {
      node.shutdownNow();
    }
  }

  private static void halfOfASurrogatePairIsInvalid(Client client) {
    for (var id : List.of("half \ud83d", "\ude00\ud83d")) {
      var transfer = Transfer.of(id, new Leg(1, -5), new Leg(2, 5));
      expect(Code.INVALID, () -> client.transfer(transfer).join());
      expect(Code.INVALID, () -> client.findTransfer(1, id).join());
      expect(Code.INVALID, () -> client.queryAudit(new AuditQuery(null, id, null, false)).join());
    }
  }

  private static void aPeriodThatHasEndedIsNotCutShortBySlowClocks(Client client) {
    var all = StatementQuery.of(1);
    client.statement(all.between(null, Instant.now().plusSeconds(3600))).toList();
    var ended = all.between(null, Instant.now().minusSeconds(60));
    expect(Code.CLOCK_UNCERTAIN, () -> client.statement(ended).toList());
  }

  private static void expect(Code code, Runnable call) {
    try {
      call.run();
    } catch (CompletionException | TallyException thrown) {
      var error = thrown instanceof CompletionException ? thrown.getCause() : thrown;
      if (error instanceof TallyException it && it.code() == code) return;
      throw thrown;
    }
    throw new AssertionError("the call did not fail with " + code);
  }

  /** Answers every request with an empty statement, which it says that it cut short long ago. */
  private static Server nodeWithASlowClock() throws IOException {
    var asIs =
        new MethodDescriptor.Marshaller<InputStream>() {
          @Override
          public InputStream stream(InputStream bytes) {
            return bytes;
          }

          @Override
          public InputStream parse(InputStream bytes) {
            try {
              return new ByteArrayInputStream(bytes.readAllBytes());
            } catch (IOException error) {
              throw new UncheckedIOException(error);
            }
          }
        };
    var exchange =
        MethodDescriptor.newBuilder(asIs, asIs)
            .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
            .setFullMethodName("tallydb.v1.LedgerStream/Exchange")
            .build();
    var service =
        ServerServiceDefinition.builder("tallydb.v1.LedgerStream")
            .addMethod(exchange, (call, headers) -> answerAll(call))
            .build();
    var address = new InetSocketAddress("127.0.0.1", 0);
    return NettyServerBuilder.forAddress(address).addService(service).build().start();
  }

  private static ServerCall.Listener<InputStream> answerAll(
      ServerCall<InputStream, InputStream> call) {
    var headers = new Metadata();
    headers.put(Metadata.Key.of("tallydb-history", Metadata.ASCII_STRING_MARSHALLER), "books@1");
    call.sendHeaders(headers);
    call.request(Integer.MAX_VALUE);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(InputStream message) {
        var answers = StreamAnswers.newBuilder();
        try {
          for (var request : StreamRequests.parseFrom(message).getRequestsList()) {
            var page = Statement.newBuilder().setThrough(1).setCurrency("USD");
            answers.addAnswers(StreamAnswer.newBuilder().setTag(request.getTag()).setStatement(page));
          }
        } catch (IOException error) {
          throw new UncheckedIOException(error);
        }
        call.sendMessage(new ByteArrayInputStream(answers.build().toByteArray()));
      }
    };
  }
}
