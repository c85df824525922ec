# Bugs 950 and 1150 to 1152: connections and keys outlasted their certificates

**Found by** a tester of operators' tools (a model). The others were found by reading, while fixing it (a model).

**How it showed.** A process had a node's key of the old authority. 30 s after the last step of a change of authority it still committed transfers, and made an admin's token (950).

**Cause.** A certificate was checked only at the handshake, and a busy connection never ends. The same mistake was in three more places:

- A link outlasted its certificate's expiry, and a client could resume a TLS session past it (1150).
- A time server's key was good for ever, at both ends. So the holder of an old key could go on telling a node the time (1151).
- The Rust client read its authorities once, and a SQL session kept those of its login. They went on trusting the old authority, and could not dial a node of the new one (1152).

**Fix.** `TrustedStream` checks the far end's certificate before each read and write, against a `Trust` that follows the files. A time key is bound to both certificates. No session is resumed. See [the design and its cost](../withdrawing-trust.md).

**Tests.** `crates/io/security/tests/withdrawal.rs`, `a_key_ends_when_either_end_drops_the_others_authority` and `a_server_takes_a_key_only_until_the_expiry_in_its_id`.
In `tests/faults/trust`: `old_authority_stays_in.py`, `expired_node_stays_in.py` and `sessions_outlive_an_authority.py`.
