# Bug 1202: a late rotation ended the token of the one that replaced it

**Found by** a tester of the core (a model).

**How it showed.** A rotation waited at a node that was cut off, or paused. Its caller gave up, and rotated under a new id, as the manual said. The node came back and carried the first one out, so the name's only token was one that nobody had seen.

**Cause.** The manual's step was wrong. Only an order's own id bars its late copy, as the reference on retrying and the command's own message said.

**Fix.** The manual and the API's definition now say to repeat the id until it is answered. No code has changed, so **a caller that still goes straight to a new id can meet this.** A third rotation mends it.

| Rejected | Why |
|---|---|
| Refusing a rotation that arrived before the name's last one | A request that waited in a socket, or on the network, looks just like a new one. No rule of the node's can tell them apart |
| Having each rotation name the token that it replaces | It helps only callers that change, unless it is required, and that breaks the rest. Repeating the id does as much |

**Test.** `tests/faults/trust/late_rotation.py` follows the new step. It also passes on the earlier release.
