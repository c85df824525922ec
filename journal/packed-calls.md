# Packed calls

**Decision.** A relay sends calls in parcels, which the sessions' threads encode. The leaseholder puts their strong reads on the lists that its own clients' reads go on.
Rows and the records of commits are encoded once, where they are made, and every later thread copies bytes.

**Status.** In use.

## The problem

On forty machines a transfer took 185 µs, against 123 on ten with the same load on each node. Above 25 nodes, four calls in five are relayed. Each was an object on two nodes' threads in each direction,
and was measured, encoded and decoded by the frames' threads on both. A relayed read also missed the lists, and a decision its way past the router's table.
