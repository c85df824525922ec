# Five zones on one machine, for trying TallyDB. It has no TLS and no tokens, so only this machine may reach it.
#
#     docker compose run --rm -T node1 init --name payments >.env    # once
#     docker compose up --wait
#
# Node N then serves HTTP at 127.0.0.1:7N02, and SQL at 127.0.0.1:7N32. See docs/operators/containers.md.
name: tallydb

x-node: &node
  image: tallydb
  pull_policy: never
  command: [start]
  depends_on: [time]
  restart: unless-stopped
  # The node sizes itself by this.
  mem_limit: 2g
  stop_grace_period: 30s
  healthcheck:
    test: [CMD, curl, --silent, --fail-with-body, "http://127.0.0.1:7402/readyz"]
    interval: 2s
    start_period: 2m

x-settings: &settings
  # From the line that `init` printed. Without it the nodes refuse to start.
  TALLYDB_CLUSTER: ${cluster:-}
  TALLYDB_REGIONS: one
  TALLYDB_SEEDS: 1=node1:7400,2=node2:7400,3=node3:7400,4=node4:7400,5=node5:7400
  TALLYDB_TIME_SERVERS: time:7403
  TALLYDB_PEER_LISTEN: 0.0.0.0:7400
  TALLYDB_GRPC_LISTEN: 0.0.0.0:7401
  TALLYDB_HTTP_LISTEN: 0.0.0.0:7402
  TALLYDB_PG_LISTEN: 0.0.0.0:5432
  TALLYDB_INSECURE: "true"

services:
  # The containers share one oscillator, so one time server will do.
  time:
    image: tallydb
    pull_policy: never
    command: [time-server, --listen, "0.0.0.0:7403", --source, reference, --insecure]
    restart: unless-stopped

  node1:
    <<: *node
    environment:
      <<: *settings
      TALLYDB_ID: 1
      TALLYDB_ZONE: 1
      TALLYDB_PEER_ADVERTISE: node1:7400
      TALLYDB_GRPC_ADVERTISE: node1:7401
      TALLYDB_HTTP_ADVERTISE: node1:7402
    ports: ["127.0.0.1:7102:7402", "127.0.0.1:7132:5432"]
    volumes: ["node1:/var/lib/tallydb"]

  node2:
    <<: *node
    environment:
      <<: *settings
      TALLYDB_ID: 2
      TALLYDB_ZONE: 2
      TALLYDB_PEER_ADVERTISE: node2:7400
      TALLYDB_GRPC_ADVERTISE: node2:7401
      TALLYDB_HTTP_ADVERTISE: node2:7402
    ports: ["127.0.0.1:7202:7402", "127.0.0.1:7232:5432"]
    volumes: ["node2:/var/lib/tallydb"]

  node3:
    <<: *node
    environment:
      <<: *settings
      TALLYDB_ID: 3
      TALLYDB_ZONE: 3
      TALLYDB_PEER_ADVERTISE: node3:7400
      TALLYDB_GRPC_ADVERTISE: node3:7401
      TALLYDB_HTTP_ADVERTISE: node3:7402
    ports: ["127.0.0.1:7302:7402", "127.0.0.1:7332:5432"]
    volumes: ["node3:/var/lib/tallydb"]

  node4:
    <<: *node
    environment:
      <<: *settings
      TALLYDB_ID: 4
      TALLYDB_ZONE: 4
      TALLYDB_PEER_ADVERTISE: node4:7400
      TALLYDB_GRPC_ADVERTISE: node4:7401
      TALLYDB_HTTP_ADVERTISE: node4:7402
    ports: ["127.0.0.1:7402:7402", "127.0.0.1:7432:5432"]
    volumes: ["node4:/var/lib/tallydb"]

  node5:
    <<: *node
    environment:
      <<: *settings
      TALLYDB_ID: 5
      TALLYDB_ZONE: 5
      TALLYDB_PEER_ADVERTISE: node5:7400
      TALLYDB_GRPC_ADVERTISE: node5:7401
      TALLYDB_HTTP_ADVERTISE: node5:7402
    ports: ["127.0.0.1:7502:7402", "127.0.0.1:7532:5432"]
    volumes: ["node5:/var/lib/tallydb"]

volumes:
  node1:
  node2:
  node3:
  node4:
  node5:
