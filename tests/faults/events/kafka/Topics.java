import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Makes and reads topics with Kafka's own client.
 *
 * <pre>
 * Topics BROKERS create TOPIC PARTITIONS REPLICAS [SETTING=VALUE]...
 * Topics BROKERS grow TOPIC PARTITIONS
 * Topics BROKERS set TOPIC SETTING VALUE
 * Topics BROKERS hide-settings TOPIC
 * Topics BROKERS quota CLIENT BYTES_A_SECOND
 * Topics BROKERS read TOPIC
 * </pre>
 */
public class Topics {
  public static void main(String[] args) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", args[0]);
    if (args[1].equals("read")) {
      read(settings, args[2]);
      return;
    }
    try (var admin = Admin.create(settings)) {
      switch (args[1]) {
        case "create" -> {
          var configs = new HashMap<String, String>();
          for (var pair : List.of(args).subList(5, args.length)) {
            configs.put(pair.split("=")[0], pair.split("=")[1]);
          }
          var topic = new NewTopic(args[2], Integer.parseInt(args[3]), Short.parseShort(args[4]));
          admin.createTopics(List.of(topic.configs(configs))).all().get();
        }
        case "grow" -> {
          var partitions = NewPartitions.increaseTo(Integer.parseInt(args[3]));
          admin.createPartitions(Map.of(args[2], partitions)).all().get();
        }
        case "set" -> {
          var topic = new ConfigResource(ConfigResource.Type.TOPIC, args[2]);
          var change = new AlterConfigOp(new ConfigEntry(args[3], args[4]), AlterConfigOp.OpType.SET);
          admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
        }
        case "hide-settings" -> {
          var rules = List.of(allow(args[2], AclOperation.READ), allow(args[2], AclOperation.WRITE));
          admin.createAcls(rules).all().get();
        }
        case "quota" -> {
          var client = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, args[2]));
          var rate = new ClientQuotaAlteration.Op("producer_byte_rate", Double.valueOf(args[3]));
          admin.alterClientQuotas(List.of(new ClientQuotaAlteration(client, List.of(rate)))).all().get();
        }
        default -> throw new IllegalArgumentException(args[1]);
      }
    }
  }

  /** A topic that has any rule allows nothing else. */
  static AclBinding allow(String topic, AclOperation operation) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
        new AccessControlEntry("User:*", "*", operation, AclPermissionType.ALLOW));
  }

  /** Prints each record's partition, the one that Kafka's producer would choose, its key and its value. */
  static void read(Map<String, Object> settings, String topic) {
    var out = new PrintStream(new BufferedOutputStream(System.out), false, UTF_8);
    try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      var partitions =
          consumer.partitionsFor(topic).stream().map(it -> new TopicPartition(topic, it.partition())).toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      var ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(it -> consumer.position(it) < ends.get(it))) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          int usual = BuiltInPartitioner.partitionForKey(record.key().getBytes(UTF_8), partitions.size());
          out.println(record.partition() + "\t" + usual + "\t" + record.key() + "\t" + record.value());
        }
      }
    }
    out.flush();
  }
}
