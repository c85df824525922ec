// A gRPC channel to each address. One that has failed its callers is replaced, since a load balancer may
// then lead to another node.

import * as grpc from "@grpc/grpc-js";

const OPTIONS: grpc.ChannelOptions = {
  "grpc.initial_reconnect_backoff_ms": 100,
  "grpc.max_reconnect_backoff_ms": 1000,
  "grpc.keepalive_time_ms": 10_000,
  "grpc.max_receive_message_length": -1,
  // Or a new channel would share the old one's connection.
  "grpc.use_local_subchannel_pool": 1,
  // An HTTP/2 window that no load fills.
  "grpc-node.flow_control_window": 16 << 20,
};

export interface Channel {
  client: grpc.Client;
  madeMs: number;
  /** Its calls, and one more until it is replaced. */
  users: number;
}

export class Channels {
  private readonly open = new Set<Channel>();
  private readonly current: Channel[];

  constructor(
    private readonly addresses: readonly string[],
    private readonly credentials: grpc.ChannelCredentials,
    private readonly minAgeMs: number,
  ) {
    this.current = addresses.map((_, node) => this.make(node));
  }

  borrow(node: number): Channel {
    this.current[node].users++;
    return this.current[node];
  }

  giveBack(channel: Channel): void {
    if (--channel.users === 0 && this.open.delete(channel)) channel.client.close();
  }

  /** Has later calls connect anew, unless the channel is too young for that to be worth it. */
  replace(node: number): void {
    const old = this.current[node];
    if (!this.open.has(old) || performance.now() - old.madeMs < this.minAgeMs) return;
    this.current[node] = this.make(node);
    this.giveBack(old);
  }

  close(): void {
    for (const channel of this.open) channel.client.close();
    this.open.clear();
  }

  private make(node: number): Channel {
    const client = new grpc.Client(this.addresses[node], this.credentials, OPTIONS);
    const channel = { client, madeMs: performance.now(), users: 1 };
    this.open.add(channel);
    return channel;
  }
}
